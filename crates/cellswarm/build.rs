//! Links the functions that a node executes next to each other.
//!
//! The kernel reads and maps code in blocks of 64 KiB or more, and nearly every block would hold one
//! of them. A function that the list lacks costs such a block, and nothing else. See
//! journal/executable-layout.md.

use std::path::Path;
use std::{env, fs};

/// After a comment, each paragraph has a pattern for the object files of one crate, and then
/// prefixes of symbols. Without any, it stands for the whole crate.
const FUNCTION_ORDER: &str = include_str!("function-order.txt");
/// The same for a profile-guided build, which inlines no rare call and so has many more functions.
const PROFILED_FUNCTION_ORDER: &str = include_str!("profiled-function-order.txt");

fn format_linker_script(function_order: &str) -> String {
    // Only a profile marks functions as hot.
    let mut script = String::from("SECTIONS { .text.node : {\n*(.text.hot.*)\n");
    for paragraph in function_order.trim_end().split("\n\n").skip(1) {
        let Some((files, prefixes)) = paragraph.split_once('\n') else {
            script += &format!("{paragraph}(.text .text.*)\n");
            continue;
        };
        let format_patterns = |prefix| format!(".text.{prefix}* .text.unlikely.{prefix}*\n");
        script +=
            &format!("{files}({})\n", String::from_iter(prefixes.lines().map(format_patterns)));
    }
    script + "} } INSERT BEFORE .text;\n"
}

fn main() {
    println!("cargo::rerun-if-changed=function-order.txt");
    println!("cargo::rerun-if-changed=profiled-function-order.txt");
    let get_variable = |name| env::var(name).expect("Cargo sets it");
    if get_variable("CARGO_CFG_TARGET_OS") == "linux" && get_variable("OPT_LEVEL") == "3" {
        let path = Path::new(&get_variable("OUT_DIR")).join("function-order.ld");
        let has_profile = get_variable("CARGO_ENCODED_RUSTFLAGS").contains("-Cprofile-use");
        let function_order = if has_profile { PROFILED_FUNCTION_ORDER } else { FUNCTION_ORDER };
        fs::write(&path, format_linker_script(function_order)).expect("OUT_DIR is writable");
        println!("cargo::rustc-link-arg-bins=-T{}", path.display());
    }
}
