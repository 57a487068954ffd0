//! Creates, lists, revokes, exports and imports tokens.
//!
//! Admin tokens, and the tokens that version 0.2.0 stored, are in the catalog's main shard. Every
//! other token is in the shard that its hash selects.
//!
//! # Invariant
//!
//! The catalog holds only a token's hash. A token has 192 random bits, so a fast hash suffices.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellswarm_api::{
    CreatedToken, MAX_TOKEN_BATCH_LENGTH, Scope, StoredToken, StoredTokenPage, TokenGrant,
    TokenInfo, TokenList,
};
use cellswarm_types::{CellError, ErrorCode, validate_identifier};
use hex::FromHex;

use crate::catalog::{Shard, TOKEN_SHARD_COUNT};
use crate::digest::{Digest, compute_digest};
use crate::{Catalog, CatalogEntries, CatalogStore, Committed, Credential, Deadline};

const TOKEN_PREFIX: &str = "token/";
pub(crate) const TOKEN_SECRET_PREFIX: &str = "csw_";
/// A token's ID is the start of its hash in hexadecimal.
const TOKEN_ID_LENGTH: usize = 16;
const MAX_GRANT_LIST_LENGTH: usize = 64;
/// A page of tokens ends with the shard that takes it beyond this size.
const MIN_FULL_PAGE_BYTES: usize = 512 << 10;

pub(crate) fn format_token_key(token_hash: &Digest) -> String {
    format!("{TOKEN_PREFIX}{}", hex::encode(token_hash))
}

pub(crate) fn parse_token_key(catalog_key: &str) -> Option<Digest> {
    Digest::from_hex(catalog_key.strip_prefix(TOKEN_PREFIX)?).ok()
}

/// `catalog_key` may end after the token's ID.
pub(crate) fn get_token_shard(catalog_key: &str) -> Shard {
    let digits = catalog_key.get(TOKEN_PREFIX.len()..TOKEN_PREFIX.len() + 2);
    let first_byte = digits.and_then(|digits| u8::from_str_radix(digits, 16).ok());
    Shard::Tokens(first_byte.unwrap_or(0) % TOKEN_SHARD_COUNT)
}

fn get_token_id(hash: &str) -> String {
    hash.chars().take(TOKEN_ID_LENGTH).collect()
}

/// Returns a new secret for `grant`, and the form in which the swarm stores it.
pub fn generate_token(grant: TokenGrant) -> (CreatedToken, StoredToken) {
    // 52 characters fit the MQTT password field of small devices.
    let token = format!("{TOKEN_SECRET_PREFIX}{}", hex::encode(rand::random::<[u8; 24]>()));
    let hash = hex::encode(compute_digest(token.as_bytes()));
    (CreatedToken { id: get_token_id(&hash), token }, StoredToken { hash, grant })
}

fn validate_grant(grant: &TokenGrant) -> Result<(), CellError> {
    let TokenGrant { name, scopes, types, cells, methods, .. } = grant;
    validate_identifier("token name", name)?;
    types.iter().try_for_each(|name| validate_identifier("type name", name))?;
    methods.iter().try_for_each(|name| validate_identifier("method name", name))?;
    let lengths = [scopes.len(), types.len(), cells.len(), methods.len()];
    let excluded_pattern = cells
        .iter()
        .find(|pattern| !types.is_empty() && !types.iter().any(|name| pattern.matches_type(name)));
    let is_narrower_than_types = !cells.is_empty() || !methods.is_empty();
    let message = if scopes.is_empty() {
        "a token needs at least one scope: admin, deploy, call or read".to_owned()
    } else if lengths.iter().any(|&length| length > MAX_GRANT_LIST_LENGTH) {
        format!(
            "a token can list at most {MAX_GRANT_LIST_LENGTH} each of scopes, types, cells and methods"
        )
    } else if scopes.contains(&Scope::Admin) && (is_narrower_than_types || !types.is_empty()) {
        "the admin scope cannot be limited to types, cells or methods, because it can create any token"
            .to_owned()
    } else if scopes.contains(&Scope::Deploy) && is_narrower_than_types {
        "the deploy scope cannot be limited to cells or methods, because a deployment changes all \
         of them"
            .to_owned()
    } else if let Some(pattern) = excluded_pattern {
        format!(
            "cell pattern \"{pattern}\" matches none of the token's types: {}",
            types.join(", ")
        )
    } else {
        return Ok(());
    };
    Err(ErrorCode::InvalidRequest.with_message(message))
}

impl Credential {
    pub fn get_token_id(&self) -> &str {
        &self.catalog_key()[TOKEN_PREFIX.len()..][..TOKEN_ID_LENGTH]
    }
}

impl Catalog {
    fn find_token_entries(&self, catalog_key: &str) -> Option<&CatalogEntries> {
        let shards = [get_token_shard(catalog_key), Shard::Main];
        shards
            .map(|shard| self.get_shard(shard))
            .into_iter()
            .find(|entries| entries.contains(catalog_key))
    }

    pub(crate) fn contains_token(&self, catalog_key: &str) -> bool {
        self.find_token_entries(catalog_key).is_some()
    }

    pub(crate) fn find_grant(&self, catalog_key: &str) -> Option<TokenGrant> {
        self.find_token_entries(catalog_key)?.get(catalog_key)
    }
}

/// Manages the tokens in the catalog.
pub struct TokenService {
    catalog: Arc<CatalogStore>,
}

impl TokenService {
    pub(crate) fn new(catalog: &Arc<CatalogStore>) -> Arc<Self> {
        Arc::new(Self { catalog: catalog.clone() })
    }

    pub async fn create_token(
        &self,
        grant: &TokenGrant,
        deadline: Deadline,
    ) -> Result<CreatedToken, CellError> {
        Ok(self.create_tokens(std::slice::from_ref(grant), deadline).await?.remove(0))
    }

    /// Returns one token for each of `grants`, in their order.
    pub async fn create_tokens(
        &self,
        grants: &[TokenGrant],
        deadline: Deadline,
    ) -> Result<Vec<CreatedToken>, CellError> {
        if grants.len() > MAX_TOKEN_BATCH_LENGTH {
            return Err(ErrorCode::TooLarge.with_message(format!(
                "the request has {} tokens, above the limit of {MAX_TOKEN_BATCH_LENGTH}",
                grants.len()
            )));
        }
        let (created, stored): (Vec<_>, Vec<_>) =
            grants.iter().cloned().map(generate_token).unzip();
        self.import_tokens(&stored, deadline).await?;
        Ok(created)
    }

    /// Adds `tokens` to the existing ones. Repeating it has no effect.
    pub async fn import_tokens(
        &self,
        tokens: &[StoredToken],
        deadline: Deadline,
    ) -> Result<(), CellError> {
        let mut tokens_by_shard = BTreeMap::<_, Vec<_>>::new();
        for StoredToken { hash, grant } in tokens {
            let hash = Digest::from_hex(hash).map_err(|_| {
                ErrorCode::InvalidRequest.with_message(format!(
                    "the hash of token \"{:.80}\" must be 64 hexadecimal digits",
                    grant.name
                ))
            })?;
            validate_grant(grant)?;
            let key = format_token_key(&hash);
            let is_admin = grant.scopes.contains(&Scope::Admin);
            let shard = if is_admin { Shard::Main } else { get_token_shard(&key) };
            tokens_by_shard.entry(shard).or_default().push((key, grant));
        }
        let insert_grants = |shard, entries: &mut CatalogEntries| {
            for (key, grant) in tokens_by_shard.get(&shard).into_iter().flatten() {
                entries.insert(key, grant);
            }
            Ok(())
        };
        let shards: Vec<_> = tokens_by_shard.keys().copied().collect();
        self.catalog.update_shards(&shards, deadline, insert_grants).await?;
        for StoredToken { hash, grant } in tokens {
            let id = get_token_id(hash);
            tracing::info!(id, name = grant.name, scopes = ?grant.scopes, "created a token");
        }
        Ok(())
    }

    /// Returns one page of the tokens with their hashes. The first `page` is 0.
    pub async fn export_tokens(
        &self,
        page: u8,
        deadline: Deadline,
    ) -> Result<StoredTokenPage, CellError> {
        self.catalog.refresh_catalog(deadline).await?;
        let (mut tokens, mut byte_count, mut next_page) = (Vec::new(), 0, None);
        for (index, shard) in Shard::list_all().enumerate().skip(page.into()) {
            if byte_count >= MIN_FULL_PAGE_BYTES {
                next_page = Some(index as u8);
                break;
            }
            let catalog = self.catalog.fetch_listed_shard(shard, deadline).await?;
            let entries = catalog.get_shard(shard);
            byte_count += entries.count_bytes();
            tokens.extend(entries.scan_prefix(TOKEN_PREFIX).map(|(key, grant)| StoredToken {
                hash: key[TOKEN_PREFIX.len()..].to_owned(),
                grant,
            }));
        }
        // The page must not omit a token that the other nodes still accept.
        self.catalog.complete_unlisted_changes(deadline).await?;
        Ok(StoredTokenPage { tokens, next_page })
    }

    /// Returns one page of the tokens, in order of name. The first `page` is 0.
    pub async fn list_tokens(&self, page: u8, deadline: Deadline) -> Result<TokenList, CellError> {
        let StoredTokenPage { tokens, next_page } = self.export_tokens(page, deadline).await?;
        let hide_hash = |StoredToken { hash, grant }| TokenInfo { id: get_token_id(&hash), grant };
        let mut tokens: Vec<_> = tokens.into_iter().map(hide_hash).collect();
        tokens.sort_by(|left, right| left.grant.name.cmp(&right.grant.name));
        Ok(TokenList { tokens, next_page })
    }

    pub async fn revoke_token(
        &self,
        id: &str,
        deadline: Deadline,
    ) -> Result<Committed<TokenInfo>, CellError> {
        let create_unknown_error = || {
            ErrorCode::NotFound.with_message(format!(
                "no token has this ID, or it is already revoked; see `cellswarm token list` for \
                 the {TOKEN_ID_LENGTH}-character IDs"
            ))
        };
        if id.len() != TOKEN_ID_LENGTH {
            return Err(create_unknown_error());
        }
        let key_prefix = format!("{TOKEN_PREFIX}{id}");
        let remove_token = |_, entries: &mut CatalogEntries| {
            let found = entries.scan_prefix::<TokenGrant>(&key_prefix).next();
            let Some((key, grant)) = found.map(|(key, grant)| (key.to_owned(), grant)) else {
                return Ok(None);
            };
            entries.remove(&key);
            Ok(Some(grant))
        };
        // An interrupted revocation may have removed the token from its cell, but from no copy.
        let shard = get_token_shard(&key_prefix);
        let cached_grant = self
            .catalog
            .get_catalog()
            .get_shard(shard)
            .scan_prefix(&key_prefix)
            .next()
            .map(|(_, grant)| grant);
        let Committed { value: grants, unconfirmed_members } =
            self.catalog.update_shards(&[shard], deadline, remove_token).await?;
        let Some(grant) = grants.into_iter().flatten().next().or(cached_grant) else {
            let mut error = create_unknown_error();
            if !unconfirmed_members.is_empty() {
                error.message += &format!(
                    "; these nodes may accept a revoked token until they reach the swarm again: {}",
                    unconfirmed_members.join(", ")
                );
            }
            return Err(error);
        };
        tracing::info!(id, name = grant.name, "revoked a token");
        Ok(Committed { value: TokenInfo { id: id.to_owned(), grant }, unconfirmed_members })
    }
}
