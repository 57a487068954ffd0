//! Reads settings from a TOML file.
//!
//! Each key becomes the default of the flag with the same name. A flag therefore needs no code to
//! be a key too, both share one parser, and the command line and environment take precedence.

use anyhow::{Context, Result, anyhow, bail};
use clap::{ArgAction, Command};
use toml::{Table, Value};

/// Returns `command` with the defaults that the TOML `text` sets.
pub(super) fn apply_defaults(command: Command, text: &str) -> Result<Command> {
    // The library's message quotes the line, which is a secret if this is the key file by mistake.
    let table: Table = text.parse().map_err(|error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        anyhow!("line {line_number}: {}", error.message())
    })?;
    table.into_iter().try_fold(command, |command, (key, value)| {
        apply_default(command, &key.replace('_', "-"), value)
            .with_context(|| format!("key \"{key}\""))
    })
}

fn apply_default(command: Command, flag: &str, value: Value) -> Result<Command> {
    let list_settings = || command.get_arguments().filter(|argument| argument.get_id() != "config");
    let argument =
        list_settings().find(|argument| argument.get_long() == Some(flag)).with_context(|| {
            let flags: Vec<_> =
                list_settings().filter_map(|argument| argument.get_long()).collect();
            format!("no such setting; the keys are {}", flags.join(", ").replace('-', "_"))
        })?;
    let values = match (value, argument.get_action()) {
        (Value::Array(values), ArgAction::Append) => values,
        (value, _) => vec![value],
    };
    let texts = values.into_iter().map(format_scalar).collect::<Result<Vec<_>>>()?;

    let validator = Command::new("node").no_binary_name(true).arg(argument.clone());
    if let Err(error) =
        validator.try_get_matches_from(texts.iter().map(|text| format!("--{flag}={text}")))
    {
        let message = error.to_string();
        bail!("{}", message.split("\n\n").next().unwrap_or_default().trim_start_matches("error: "));
    }
    let id = argument.get_id().clone();
    Ok(command.mut_arg(id, |argument| argument.default_values(texts)))
}

fn format_scalar(value: Value) -> Result<String> {
    match value {
        Value::String(text) => Ok(text),
        Value::Array(_) | Value::Table(_) => {
            bail!("expected a single value, but found a TOML {}", value.type_str())
        }
        scalar => Ok(scalar.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use crate::NodeSettings;

    #[test]
    fn gives_flags_precedence_over_the_file() {
        let text = "\u{feff}name = 'a'\r\n\r\ndata_dir = '/d'\r\nkey-file = '/k'\r\nrack = 7\r\n\
                    join = ['x:1', 'y:2']\r\nallow_plain_http = true\r\n";
        let settings = NodeSettings::parse_with_defaults(text, ["--name", "b"]).unwrap();
        assert_eq!(settings.name.as_deref(), Some("b"));
        assert_eq!((settings.data_dir, settings.key_file), (Some("/d".into()), Some("/k".into())));
        assert_eq!(settings.rack.as_deref(), Some("7"));
        assert_eq!(settings.join, ["x:1", "y:2"]);
        assert!(settings.allow_plain_http);
    }

    #[test]
    fn names_the_cause_of_each_error() {
        for (text, expected) in [
            ("nmae = 'a'", "key \"nmae\": no such setting; the keys are name, data_dir"),
            ("listen = 'x'", "key \"listen\": invalid value 'x'"),
            ("max_connections = 0", "key \"max_connections\": invalid value '0'"),
            ("name = ['a', 'b']", "expected a single value, but found a TOML array"),
            ("name = 'a'\nsecret", "line 2: "),
        ] {
            let error = NodeSettings::parse_with_defaults(text, [""; 0]).unwrap_err();
            let message = format!("{error:#}");
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }
}
