//! Scripts that import files and npm packages.

use std::fs;

use cellswarm_engine::testing::assert_error;
use cellswarm_javascript::read_module;
use cellswarm_types::ErrorCode::HandlerError;
use tempfile::TempDir;

use crate::create_driver;

const FILES: &[(&str, &str)] = &[
    (
        "cell.ts",
        r#"import type { Dose } from "./lib";
        import { checkDose, methods } from "./lib/check.js";
        import settings from "./settings.json";
        import double, { unit } from "common";
        import { offset } from "@scope/modern/parts/offset";
        export default { ...methods, dose(cell: Cell, dose: Dose) {
          checkDose(dose);
          return [double(dose.milliliters) * settings.factor + offset, unit];
        } };"#,
    ),
    ("settings.json", r#"{"factor": 10}"#),
    ("lib/index.ts", "export * from './types';"),
    ("lib/types.ts", "type Amount = number; export interface Dose { milliliters: Amount }"),
    (
        "lib/check.ts",
        "import '../cell'; import { Dose as Request } from './types'; type Amount = string;
        export function checkDose(dose: Request) { if (dose.milliliters < 0) throw Error('negative'); }
        export const methods = { label(cell: Cell, amounts: [Amount, Request]) {} };",
    ),
    ("node_modules/common/package.json", r#"{"main": "lib/main"}"#),
    ("node_modules/common/lib/main.js", "module.exports = (a) => 2 * a; Object.assign(module.exports, require('./unit'));"),
    ("node_modules/common/lib/unit.js", "try { require('fs'); } catch {} exports.unit = typeof require('./main');"),
    ("node_modules/@scope/modern/package.json", r#"{"exports": {"./parts/*": {"require": "./absent.js", "import": "./dist/*.mjs"}}}"#),
    ("node_modules/@scope/modern/dist/offset.mjs", "export const offset = 1;"),
];

fn create_project(files: &[(&str, &str)]) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (path, source) in files {
        let path = directory.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, source).unwrap();
    }
    directory
}

fn bundle_project(directory: &TempDir) -> anyhow::Result<String> {
    Ok(String::from_utf8(read_module(&directory.path().join("cell.ts"))?)?)
}

/// Bundles `cell.ts`. `listing` starts with its source, and `--- PATH` starts each other file.
pub fn bundle_listing(listing: &str) -> Result<String, String> {
    let listing = format!("cell.ts {listing}");
    let files = listing.split("--- ").map(|file| file.split_once(char::is_whitespace).unwrap());
    bundle_project(&create_project(&Vec::from_iter(files))).map_err(|error| format!("{error:#}"))
}

/// Returns the JSON of the variable `result` of `cell.ts`.
#[track_caller]
pub fn evaluate_listing(listing: &str) -> String {
    let bundle = bundle_listing(&format!("export default {{ run: () => result }}; {listing}"));
    create_driver(&bundle.unwrap()).call_method("run", "").unwrap()
}

#[track_caller]
pub fn assert_deploy_error(listing: &str, expected_text: &str) {
    let inspect_bundle = |bundle| crate::inspect_script(bundle).map_err(|error| error.message);
    let message = bundle_listing(listing).and_then(inspect_bundle).unwrap_err();
    assert!(message.contains(expected_text), "{message}");
}

#[test]
fn bundle_keeps_the_behaviour_types_and_lines_of_its_files() {
    let bundle = bundle_project(&create_project(FILES)).unwrap();
    assert_eq!(bundle, bundle_project(&create_project(FILES)).unwrap());
    let mut driver = create_driver(&bundle);
    assert_eq!(driver.call_method("dose", r#"{"milliliters":2}"#).unwrap(), r#"[41,"function"]"#);
    for (method, payload, expected_text) in [
        ("dose", r#"{"milliliters":"2"}"#, "expected number"),
        ("label", r#"["a", {}]"#, "payload[1].milliliters is missing"),
        ("dose", r#"{"milliliters":-1}"#, "at checkDose (lib/check.ts:2)\n    at dose (cell.ts:7)"),
    ] {
        assert_error(driver.call_method(method, payload), HandlerError, expected_text);
    }
}

#[test]
fn single_file_is_deployed_unchanged() {
    let source = "import type { Absent } from 'absent'; export default { run() {} };";
    assert_eq!(bundle_project(&create_project(&[("cell.ts", source)])).unwrap(), source);
}

#[test]
fn import_errors_name_the_file_and_the_cause() {
    for (source, expected_text) in [
        ("import './absent';", "cell.ts: cannot import \"./absent\""),
        ("import 'absent';", "the npm package absent is not installed"),
        ("import 'node:fs';", "no I/O"),
        ("import './broken';", "broken.ts: Unexpected token (line 2"),
    ] {
        let project = create_project(&[("cell.ts", source), ("broken.ts", "\nlet a = ;")]);
        let message = format!("{:#}", bundle_project(&project).unwrap_err());
        assert!(message.contains(expected_text), "{message}");
    }
}
