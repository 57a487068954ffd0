//! `cellswarm token`: creates, lists and revokes API tokens.

use std::convert::Infallible;

use anyhow::Result;
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{
    CreatedTokenList, DEFAULT_MAX_REQUEST_RATE, MAX_TOKEN_BATCH_BYTES, MAX_TOKEN_BATCH_LENGTH,
    RevokedToken, Scope, StoredTokenPage, TokenGrant, TokenInfo, TokenList,
};
use cellswarm_client::{Client, Method};
use cellswarm_control::generate_token;

use crate::connection::ConnectionArguments;
use crate::output::{OutputArguments, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a token for each name and print its secret, which cannot be shown again
    Create(CreateArguments),
    /// List the tokens, without their secrets
    List,
    /// Revoke a token on every node, and end its open streams
    Revoke {
        /// ID from `token list`
        id: String,
    },
}

#[derive(clap::Args)]
struct CreateArguments {
    /// Label for `token list` and error messages
    #[arg(value_name = "NAME", required = true, value_parser = parse_name)]
    names: Vec<String>,
    /// admin, deploy, call or read, separated by commas
    #[arg(long = "scope", value_name = "SCOPE", value_delimiter = ',', required = true)]
    scopes: Vec<Scope>,
    /// Cell types that the token covers, separated by commas [default: all]
    #[arg(long = "type", value_name = "TYPE", value_delimiter = ',')]
    types: Vec<String>,
    /// Cells that the token covers, as TYPE/NAME, where * matches any text and {name} is the
    /// token's name; repeatable [default: all]
    #[arg(long = "cell", value_name = "PATTERN")]
    cells: Vec<String>,
    /// Method that the token may call; repeatable [default: all]
    #[arg(long = "method", value_name = "NAME", value_delimiter = ',')]
    methods: Vec<String>,
    /// Requests a second that each node accepts with the token; 0 is unlimited
    #[arg(long, value_name = "RATE", default_value_t = DEFAULT_MAX_REQUEST_RATE)]
    max_request_rate: u32,
    /// Put each of its calls that can write in the audit log, on every interface
    #[arg(long)]
    audit: bool,
}

/// `xargs` passes on the byte order mark and the carriage returns of a file from Windows.
fn parse_name(text: &str) -> Result<String, Infallible> {
    Ok(text.trim_start_matches('\u{feff}').trim_end_matches('\r').to_owned())
}

impl CreateArguments {
    fn build_grant(&self, name: &str) -> Result<TokenGrant> {
        cellswarm_types::validate_identifier("token name", name)?;
        let cells = self.cells.iter().map(|pattern| pattern.replace("{name}", name).parse());
        Ok(TokenGrant {
            name: name.to_owned(),
            scopes: self.scopes.clone(),
            types: self.types.clone(),
            cells: cells.collect::<Result<_, _>>()?,
            methods: self.methods.clone(),
            max_request_rate: self.max_request_rate,
            is_audited: self.audit,
        })
    }
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    match action {
        Action::Create(mut arguments) => {
            // Such a file's blank lines are arguments too. Without any name, validation fails below.
            if arguments.names.iter().any(|name| !name.is_empty()) {
                arguments.names.retain(|name| !name.is_empty());
            }
            let created = create_tokens(&client, &arguments).await?;
            if let [created] = &created.tokens[..] {
                return output.print_result(created, |created| created.token.clone());
            }
            output.print_result(&created, |created| {
                let pairs = arguments.names.iter().zip(&created.tokens);
                let lines: Vec<_> =
                    pairs.map(|(name, created)| format!("{name} {}", created.token)).collect();
                lines.join("\n")
            })
        }
        Action::List => output.print_result(&list_tokens(&client).await?, format_tokens),
        Action::Revoke { id } => {
            let path = format_path(paths::TOKEN, &[&id]);
            let revoked = client.send_bytes(Method::DELETE, &path, Default::default()).await?;
            output.print_result(&revoked, format_revocation)
        }
    }
}

/// Generates the secrets here and sends only their hashes, so that a retry creates no second token.
async fn create_tokens(client: &Client, arguments: &CreateArguments) -> Result<CreatedTokenList> {
    let (mut created, mut stored_tokens, mut max_token_bytes) =
        (CreatedTokenList::default(), Vec::new(), 0);
    for name in &arguments.names {
        let (token, stored_token) = generate_token(arguments.build_grant(name)?);
        max_token_bytes = max_token_bytes.max(serde_json::to_vec(&stored_token)?.len());
        created.tokens.push(token);
        stored_tokens.push(stored_token);
    }
    // The margin covers the separators and the enclosing object.
    let batch_length = MAX_TOKEN_BATCH_BYTES / (max_token_bytes + 32);
    for tokens in stored_tokens.chunks(batch_length.clamp(1, MAX_TOKEN_BATCH_LENGTH)) {
        let page = StoredTokenPage { tokens: tokens.to_vec(), next_page: None };
        client.send_json::<()>(Method::POST, paths::TOKEN_BACKUP, &page).await?;
    }
    Ok(created)
}

async fn list_tokens(client: &Client) -> Result<TokenList> {
    let mut list = TokenList { tokens: Vec::new(), next_page: Some(0) };
    while let Some(page) = list.next_page {
        let TokenList { tokens, next_page } =
            client.get_json(&format!("{}?page={page}", paths::TOKENS)).await?;
        list.tokens.extend(tokens);
        list.next_page = next_page;
    }
    list.tokens.sort_by(|left, right| left.grant.name.cmp(&right.grant.name));
    Ok(list)
}

/// An empty list of limits allows everything.
fn format_limits(limits: &[impl ToString]) -> String {
    let texts: Vec<_> = limits.iter().map(ToString::to_string).collect();
    if texts.is_empty() { "*".into() } else { texts.join(",") }
}

fn format_tokens(list: &TokenList) -> String {
    let rows = list.tokens.iter().map(|TokenInfo { id, grant }| {
        let rate = match grant.max_request_rate {
            0 => "unlimited".into(),
            rate => format!("{rate}/s"),
        };
        [
            id.clone(),
            grant.name.clone(),
            format_limits(&grant.scopes),
            format_limits(&grant.types),
            format_limits(&grant.cells),
            format_limits(&grant.methods),
            rate,
        ]
    });
    format_table(["ID", "NAME", "SCOPES", "TYPES", "CELLS", "METHODS", "RATE"], rows)
}

fn format_revocation(RevokedToken { token, unconfirmed_members }: &RevokedToken) -> String {
    let summary = format!("Revoked {} ({}).", token.id, token.grant.name);
    if unconfirmed_members.is_empty() {
        return summary;
    }
    format!(
        "{summary} These nodes accept it until they reach the swarm again: {}",
        unconfirmed_members.join(", ")
    )
}
