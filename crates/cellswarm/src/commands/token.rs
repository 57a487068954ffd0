//! `cellswarm token`: creates, lists and revokes API tokens.

use anyhow::Result;
use cellswarm_api::paths::{self, format_path};
use cellswarm_api::{
    CreatedToken, DEFAULT_MAX_REQUEST_RATE, RevokedToken, Scope, TokenGrant, TokenInfo, TokenList,
};
use cellswarm_client::Method;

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
    /// Create a token and print its secret, which cannot be shown again
    Create {
        /// Label for `token list` and error messages
        name: String,
        /// admin, deploy, call or read, separated by commas
        #[arg(long = "scope", value_name = "SCOPE", value_delimiter = ',', required = true)]
        scopes: Vec<Scope>,
        /// Cell types that the token covers, separated by commas [default: all]
        #[arg(long = "type", value_name = "TYPE", value_delimiter = ',')]
        types: Vec<String>,
        /// Requests a second that each node accepts with the token; 0 is unlimited
        #[arg(long, value_name = "RATE", default_value_t = DEFAULT_MAX_REQUEST_RATE)]
        max_request_rate: u32,
    },
    /// List the tokens, without their secrets
    List,
    /// Revoke a token on every node, and end its open streams
    Revoke {
        /// ID from `token list`
        id: String,
    },
}

pub async fn run(Arguments { action, connection, output }: Arguments) -> Result<()> {
    let client = connection.create_client()?;
    match action {
        Action::Create { name, scopes, types, max_request_rate } => {
            let grant = TokenGrant { name, scopes, types, max_request_rate };
            let created: CreatedToken =
                client.send_json(Method::POST, paths::TOKENS, &grant).await?;
            output.print_result(&created, |created| created.token.clone())
        }
        Action::List => output.print_result(&client.get_json(paths::TOKENS).await?, format_tokens),
        Action::Revoke { id } => {
            let path = format_path(paths::TOKEN, &[&id]);
            let revoked = client.send_bytes(Method::DELETE, &path, Default::default()).await?;
            output.print_result(&revoked, format_revocation)
        }
    }
}

fn format_tokens(list: &TokenList) -> String {
    let rows = list.tokens.iter().map(|TokenInfo { id, grant }| {
        let scopes: Vec<_> = grant.scopes.iter().map(Scope::to_string).collect();
        let types = if grant.types.is_empty() { "*".into() } else { grant.types.join(",") };
        let rate = match grant.max_request_rate {
            0 => "unlimited".into(),
            rate => format!("{rate}/s"),
        };
        [id.clone(), grant.name.clone(), scopes.join(","), types, rate]
    });
    format_table(["ID", "NAME", "SCOPES", "TYPES", "RATE"], rows)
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
