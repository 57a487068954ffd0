//! Wherever a method and its payload type are declared, the payload is checked or the method has a warning.

use cellswarm_engine::testing::assert_error;
use cellswarm_types::ErrorCode::HandlerError;

use crate::bundler::bundle_listing;
use crate::{create_driver, inspect_script};

/// Asserts that each method requires `{ ml: number }`.
fn assert_checked(listing: &str, expected_count: usize) {
    let bundle = bundle_listing(listing).unwrap();
    let (methods, mut driver) = (inspect_script(&bundle).unwrap().methods, create_driver(&bundle));
    assert_eq!(methods.len(), expected_count);
    for method in methods {
        assert_eq!(method.payload_warning, None, "{}", method.name);
        driver.call_method(&method.name, r#"{"ml": 1}"#).unwrap();
        let result = driver.call_method(&method.name, r#"{"mls": 1}"#);
        assert_error(result, HandlerError, "payload.ml is missing");
    }
}

#[test]
fn types_are_found_through_every_form_of_import() {
    let listing = r#"import * as types from "./types"; import type Default from "./types";
        import type { all, Renamed, Dose as Starred } from "./index";
        import { Declared, Ambient } from "./declared.js";
        namespace Local { type Amount = number; export interface Dose { ml: Amount } }
        namespace Local { type Amount = string; export type Merged = Dose }
        import Alias = Local.Dose;
        interface Derived extends types.Dose {}
        export default {
          star(_, dose: types.Dose) {}, default(_, dose: Default) {}, nested(_, dose: all.A.B.Dose) {},
          renamed(_, dose: Renamed) {}, starred(_, dose: Starred) {}, local(_, dose: Local.Merged) {},
          declared(_, dose: Declared) {}, ambient(_, dose: Ambient.Dose) {}, alias(_, dose: Alias) {},
          derived(_, dose: Derived) {}, inline(_, dose: import("./inline").Dose) {},
        };
        --- types.ts import fs from "node:fs"; fs.constants;
        export interface Dose { ml: number } export default interface Other { ml: number }
        export namespace A.B { export type Dose = Other }
        --- index.ts export * as all from "./types"; export * from "./types";
        export type { default as Renamed } from "./types"; type Dose = string;
        --- declared.d.ts export const limit: number; export interface Declared { ml: number }
        export namespace Ambient { type Dose = Declared }
        --- inline/index.d.ts export type Dose = { ml: number };"#;
    assert_checked(listing, 11);
}

#[test]
fn methods_are_found_however_the_export_is_built() {
    let listing = r#"import createMethods from "./factory"; type Dose = { ml: number };
        const curry = (_: string, b?: string) => (_, dose: Dose) => { (_, c: string) => 1; };
        const pick = (...values) => values[2];
        async function declared(this: unknown, _, dose: Dose) {}
        class Pump { static async run(_, dose: Dose) {} field = (_, dose: Dose) => {}; }
        export default Object.freeze(Object.assign({
          replaced(_, text: string) {}, ...createMethods(), ...new Pump(), curried: curry(""), declared,
          picked: pick("é水水水水水水水水水水水水水水水水水水", (_, a: 1) => 1, (_, b: Dose) => 1, (_, c: 1) => 1),
        }, { ["com" + "puted"](_, dose: Dose) {}, run: Pump.run }));
        --- factory.ts type Dose = string;
        export default function () { type Dose = { ml: number }; return { replaced(_, dose: Dose) {} }; }"#;
    assert_checked(listing, 7);
    assert_checked(&listing.replace('\n', "\r\n"), 7);
}

#[test]
fn each_incomplete_check_has_a_warning() {
    let listing = r#"import { packaged, type Foreign } from "a"; type Dose = { ml: number };
        interface Derived extends Foreign { ml: number }
        const generic = <Dose>(run) => (cell, payload: Dose) => run(cell, payload);
        const wrap = (run) => (cell, payload: any) => run(cell, payload);
        const dose = (_, dose: Dose) => {};
        export const textPayload = ["text"];
        export default {
          packaged, bound: dose.bind(null), generic: generic(dose), wrapped: wrap(dose),
          rest: (...values) => dose(...values), applied() { dose(...arguments); }, bare(_, payload) {},
          foreign(_, value: { a: Foreign[] }) {}, derived(_, value: Derived) {},
          global(_, value: Global) {}, picked(_, value: Pick<Dose, "ml">) {},
          none(_) {}, unknown(_, value: unknown) {}, text(_, value) {},
          replied(_, outcome: CellSendReply<Dose>) {},
        };
        --- global.d.ts interface Global { ml: number }
        --- node_modules/a/index.js export function packaged(cell, payload) {}"#;
    let methods = inspect_script(bundle_listing(listing).unwrap()).unwrap().methods;
    let warnings = methods
        .into_iter()
        .filter_map(|method| Some(format!("{}: {}", method.name, method.payload_warning?)));
    let expected_warnings = [
        "applied: its second parameter has no type annotation",
        "bare: its second parameter has no type annotation",
        "bound: its function is bound, or is defined in a package or CommonJS file",
        "derived: any value is accepted for `Foreign`",
        "foreign: any value is accepted for `Foreign`",
        "generic: any value is accepted for `Dose`",
        "global: any value is accepted for `Global`",
        "packaged: its function is bound, or is defined in a package or CommonJS file",
        "picked: any value is accepted for `Pick<Dose, \"ml\">`",
        "rest: its second parameter has no type annotation",
        "wrapped: its function is a wrapper that accepts any payload",
    ];
    assert_eq!(Vec::from_iter(warnings), expected_warnings);
}
