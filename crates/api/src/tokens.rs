//! The bodies of `/v1/tokens`.

use std::fmt;
use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::CellPattern;

pub const DEFAULT_MAX_REQUEST_RATE: u32 = 2_000;
pub const MAX_TOKEN_BATCH_LENGTH: usize = 4_000;
/// The size limit of a [`TokenBatch`] or [`StoredTokenPage`] as JSON.
pub const MAX_TOKEN_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Everything, including tokens, keys and membership.
    Admin,
    /// Deploying and rolling back types. It includes `read`.
    Deploy,
    /// Calling every method. It includes `read`.
    Call,
    /// Calling read-only methods, and reading state, events, logs and lists.
    Read,
}

impl Scope {
    pub fn includes(self, required: Self) -> bool {
        self == required || self == Self::Admin || required == Self::Read
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for Scope {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

/// What a token permits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenGrant {
    /// A label for operators. It need not be unique.
    pub name: String,
    pub scopes: Vec<Scope>,
    /// The cell types that the scopes apply to. Empty means every type.
    #[serde(default)]
    pub types: Vec<String>,
    /// The cells that the scopes apply to. Empty means every cell of `types`.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub cells: Vec<CellPattern>,
    /// The methods that the token may call. Empty means every method that the scopes allow.
    #[serde(default)]
    pub methods: Vec<String>,
    /// The requests a second that each node accepts with this token. 0 means no limit.
    #[serde(default = "get_default_request_rate")]
    pub max_request_rate: u32,
    /// True if each call that can write goes to the audit log, on every interface.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_audited: bool,
}

impl TokenGrant {
    /// Returns a grant of `scope` for all cells and methods, without a rate limit.
    pub fn new(name: &str, scope: Scope) -> Self {
        let (types, cells, methods, max_request_rate, is_audited) = Default::default();
        Self {
            name: name.into(),
            scopes: vec![scope],
            types,
            cells,
            methods,
            max_request_rate,
            is_audited,
        }
    }
}

fn get_default_request_rate() -> u32 {
    DEFAULT_MAX_REQUEST_RATE
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenInfo {
    /// Identifies the token for revocation. It is not secret.
    pub id: String,
    pub grant: TokenGrant,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreatedToken {
    pub id: String,
    /// The secret. The swarm stores only its hash.
    pub token: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    pub tokens: Vec<TokenInfo>,
    /// The `page` to request next, or null after the last.
    pub next_page: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TokenQuery {
    /// The `next_page` of the previous response.
    pub page: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenBatch {
    pub grants: Vec<TokenGrant>,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreatedTokenList {
    /// In the order of the grants.
    pub tokens: Vec<CreatedToken>,
}

/// A token as the swarm and its backups store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoredToken {
    /// The SHA-256 of the secret, in hexadecimal.
    pub hash: String,
    pub grant: TokenGrant,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoredTokenPage {
    pub tokens: Vec<StoredToken>,
    /// The `page` to request next, or null after the last. An import ignores it.
    pub next_page: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevokedToken {
    pub token: TokenInfo,
    /// The members that did not confirm. Each accepts the token until it reaches another node.
    pub unconfirmed_members: Vec<String>,
}
