//! `cellswarm new`: creates the project of a cell type from a template.
//!
//! A Rust project gets a copy of the SDK that this binary was built with, so it needs no published
//! crate and always matches the host API of the nodes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cellswarm_types::validate_identifier;
use include_dir::{Dir, DirEntry, include_dir};

use crate::output::OutputArguments;

/// Templates contain this text where the type name belongs.
const TYPE_PLACEHOLDER: &str = "TYPE_NAME";
const ADD_COMMAND: &str = r#"cellswarm call TYPE_NAME/a add '{"amount": 2}'"#;

struct Template {
    /// Pairs of path and contents.
    files: &'static [(&'static str, &'static str)],
    directories: &'static [(&'static str, Dir<'static>)],
    /// The commands that test, build and deploy the project.
    commands: &'static str,
    call_command: &'static str,
}

static RUST_TEMPLATE: Template = Template {
    files: &[
        ("Cargo.toml", include_str!("../../templates/rust/manifest.toml")),
        ("src/lib.rs", include_str!("../../templates/rust/lib.rs")),
        (".cargo/config.toml", include_str!("../../../../examples/.cargo/config.toml")),
        (".gitignore", ".cellswarm/\ntarget/\n"),
        ("vendor/Cargo.toml", include_str!("../../../../Cargo.toml")),
    ],
    directories: &[
        ("vendor/crates/calendar", include_dir!("$CARGO_MANIFEST_DIR/../calendar")),
        ("vendor/crates/handler-api", include_dir!("$CARGO_MANIFEST_DIR/../handler-api")),
        ("vendor/crates/sdk", include_dir!("$CARGO_MANIFEST_DIR/../sdk")),
        ("vendor/crates/time-zone", include_dir!("$CARGO_MANIFEST_DIR/../time-zone")),
        ("vendor/crates/types", include_dir!("$CARGO_MANIFEST_DIR/../types")),
    ],
    commands: include_str!("../../templates/rust/commands.txt"),
    call_command: ADD_COMMAND,
};

static TYPESCRIPT_TEMPLATE: Template = Template {
    files: &[
        ("TYPE_NAME.ts", include_str!("../../templates/typescript/counter.ts")),
        ("TYPE_NAME.test.ts", include_str!("../../templates/typescript/counter.test.ts")),
    ],
    directories: &[],
    commands: "cellswarm test\ncellswarm deploy TYPE_NAME.ts --type TYPE_NAME\n",
    call_command: ADD_COMMAND,
};

static EXAMPLE_TEMPLATE: Template = Template {
    files: &[],
    directories: &[("", include_dir!("$CARGO_MANIFEST_DIR/../../examples/greenhouse"))],
    commands: "cellswarm test\ncellswarm apply site.toml\n",
    call_command: "cellswarm call lights/room-1 configure",
};

/// Pairs of path and contents that every TypeScript project has.
const TYPESCRIPT_FILES: &[(&str, &str)] = &[
    ("tsconfig.json", include_str!("../../templates/typescript/tsconfig.json")),
    ("types/cell.d.ts", cellswarm_javascript::TYPE_DECLARATIONS),
    ("types/testing.d.ts", cellswarm_javascript::TEST_TYPE_DECLARATIONS),
    (".gitignore", ".cellswarm/\n"),
];

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    #[value(alias = "ts")]
    Typescript,
    Rust,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create. Its name becomes the name of the cell type
    directory: PathBuf,
    /// TypeScript needs no toolchain; Rust runs faster
    #[arg(long, alias = "lang", value_enum, ignore_case = true, default_value = "typescript")]
    language: Language,
    /// Create a TypeScript greenhouse with lights, dosing and alarms, instead of a counter
    #[arg(long, conflicts_with = "language")]
    example: bool,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(serde::Serialize)]
struct Project<'a> {
    directory: &'a Path,
    /// The commands that build, deploy and call the type, to be run in `directory`.
    commands: Vec<String>,
}

pub fn run(Arguments { directory, language, example, output }: Arguments) -> Result<()> {
    let absolute_directory = std::path::absolute(&directory)?;
    let type_name = absolute_directory.file_name().unwrap_or_default().to_string_lossy();
    validate_identifier("type name", &type_name)?;
    ensure!(
        type_name.starts_with(char::is_alphabetic) && !type_name.contains('.'),
        "the project name \"{type_name}\" must start with a letter and must not contain '.'"
    );
    ensure!(
        !fs::read_dir(&directory).is_ok_and(|mut entries| entries.next().is_some()),
        "the directory {} is not empty; choose another name",
        directory.display()
    );
    let (template, common_files) = match language {
        Language::Typescript if example => (&EXAMPLE_TEMPLATE, TYPESCRIPT_FILES),
        Language::Typescript => (&TYPESCRIPT_TEMPLATE, TYPESCRIPT_FILES),
        Language::Rust => (&RUST_TEMPLATE, &[][..]),
    };
    let substitute = |text: &str| text.replace(TYPE_PLACEHOLDER, &type_name);
    for (path, contents) in template.files.iter().chain(common_files) {
        write_file(&directory.join(substitute(path)), substitute(contents).as_bytes())?;
    }
    for (path, contents) in template.directories {
        write_directory(&directory.join(path), contents)?;
    }
    let commands =
        template.commands.lines().chain([template.call_command]).map(substitute).collect();
    output.print_result(&Project { directory: &directory, commands }, |project| {
        format!(
            "Created {}. Start `cellswarm dev` in it, and in a second terminal there run:\n\n  {}",
            project.directory.display(),
            project.commands.join("\n  ")
        )
    })
}

fn write_directory(root: &Path, directory: &Dir) -> Result<()> {
    directory.entries().iter().try_for_each(|entry| match entry {
        DirEntry::Dir(subdirectory) => write_directory(root, subdirectory),
        DirEntry::File(file) => write_file(&root.join(file.path()), file.contents()),
    })
}

fn write_file(path: &Path, contents: &[u8]) -> Result<()> {
    path.parent()
        .map_or(Ok(()), fs::create_dir_all)
        .and_then(|()| fs::write(path, contents))
        .with_context(|| format!("cannot write {}", path.display()))
}
