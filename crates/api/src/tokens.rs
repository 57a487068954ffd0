//! The bodies of `/v1/tokens`.

use std::fmt;
use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub const DEFAULT_MAX_REQUEST_RATE: u32 = 2_000;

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
    /// The requests a second that each node accepts with this token. 0 means no limit.
    #[serde(default = "get_default_request_rate")]
    pub max_request_rate: u32,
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevokedToken {
    pub token: TokenInfo,
    /// The members that did not confirm. Each accepts the token until it reaches another node.
    pub unconfirmed_members: Vec<String>,
}
