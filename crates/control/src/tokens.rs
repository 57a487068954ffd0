//! Creates, lists and revokes tokens.
//!
//! # Invariant
//!
//! The catalog holds only a token's hash. A token has 192 random bits, so a fast hash suffices.

use cellswarm_api::{CreatedToken, Scope, TokenGrant, TokenInfo};
use cellswarm_types::{CellError, ErrorCode, validate_identifier};

use crate::digest::{Digest, compute_digest};
use crate::{CatalogEntries, Committed, Control, Deadline};

const TOKEN_PREFIX: &str = "token/";
/// A token's ID is the start of its hash in hexadecimal.
const TOKEN_ID_LENGTH: usize = 16;
const MAX_GRANT_LIST_LENGTH: usize = 64;

pub(crate) fn format_token_key(token_hash: &Digest) -> String {
    format!("{TOKEN_PREFIX}{}", hex::encode(token_hash))
}

fn get_token_id(catalog_key: &str) -> String {
    catalog_key.chars().skip(TOKEN_PREFIX.len()).take(TOKEN_ID_LENGTH).collect()
}

/// Iterates over the catalog key and description of each token.
fn scan_tokens(entries: &CatalogEntries) -> impl Iterator<Item = (String, TokenInfo)> {
    let tokens = entries.scan_prefix(TOKEN_PREFIX);
    tokens.map(|(key, grant)| (key.to_owned(), TokenInfo { id: get_token_id(key), grant }))
}

fn validate_grant(grant: &TokenGrant) -> Result<(), CellError> {
    validate_identifier("token name", &grant.name)?;
    grant.types.iter().try_for_each(|name| validate_identifier("type name", name))?;
    let message = if grant.scopes.is_empty() {
        "a token needs at least one scope: admin, deploy, call or read".to_owned()
    } else if grant.scopes.len().max(grant.types.len()) > MAX_GRANT_LIST_LENGTH {
        format!("a token can list at most {MAX_GRANT_LIST_LENGTH} scopes and as many types")
    } else if grant.scopes.contains(&Scope::Admin) && !grant.types.is_empty() {
        "the admin scope cannot be limited to types, because it can create any token".to_owned()
    } else {
        return Ok(());
    };
    Err(ErrorCode::InvalidRequest.with_message(message))
}

impl Control {
    pub async fn create_token(
        &self,
        grant: &TokenGrant,
        deadline: Deadline,
    ) -> Result<CreatedToken, CellError> {
        validate_grant(grant)?;
        // 52 characters fit the MQTT password field of small devices.
        let token = format!("csw_{}", hex::encode(rand::random::<[u8; 24]>()));
        let key = format_token_key(&compute_digest(token.as_bytes()));
        let insert_grant = |entries: &mut CatalogEntries| {
            entries.insert(&key, grant);
            Ok(())
        };
        self.update_catalog(deadline, insert_grant).await?;
        let id = get_token_id(&key);
        tracing::info!(id, name = grant.name, scopes = ?grant.scopes, "created a token");
        Ok(CreatedToken { id, token })
    }

    /// Returns every token, in order of name.
    pub async fn list_tokens(&self, deadline: Deadline) -> Result<Vec<TokenInfo>, CellError> {
        let catalog = self.refresh_catalog(deadline).await?;
        let mut tokens: Vec<_> = scan_tokens(&catalog.entries).map(|(_, token)| token).collect();
        tokens.sort_by(|left, right| left.grant.name.cmp(&right.grant.name));
        Ok(tokens)
    }

    pub async fn revoke_token(
        &self,
        id: &str,
        deadline: Deadline,
    ) -> Result<Committed<TokenInfo>, CellError> {
        let remove_token = |entries: &mut CatalogEntries| {
            let found = scan_tokens(entries).find(|(_, token)| token.id == id);
            Ok(found.map(|(key, token)| {
                entries.remove(&key);
                token
            }))
        };
        let Committed { value, unconfirmed_members } =
            self.update_catalog(deadline, remove_token).await?;
        let value = value.ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!(
                "no token has this ID, or it is already revoked; see `cellswarm token list` for \
                 the {TOKEN_ID_LENGTH}-character IDs"
            ))
        })?;
        tracing::info!(id, name = value.grant.name, "revoked a token");
        Ok(Committed { value, unconfirmed_members })
    }
}
