//! Authenticates tokens and turns calls into requests, for every client protocol.
//!
//! # Invariant
//!
//! `unauthorized`, `unknown_type` and `unknown_method` are never concluded from a stale catalog:
//! a miss is first confirmed by a quorum read, and is `unavailable` if that read fails. A hit needs
//! no other node, and its future is ready at the first poll.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use cellswarm_api::{DeploymentInfo, Scope, TokenGrant};
use cellswarm_types::{
    CellError, CellName, DeploymentNumber, ErrorCode, MAX_PAYLOAD_BYTES, MessageId, Operation,
    Request, validate_identifier,
};
use parking_lot::Mutex;

use crate::digest::{Digest, compute_digest};
use crate::rate_limit::RateLimiter;
use crate::tokens::format_token_key;
use crate::{Catalog, ClientMemory, Control, Deadline};

/// A message as a client sent it.
#[derive(Clone, Debug)]
pub struct Call {
    pub cell: CellName,
    pub method: String,
    pub payload: Bytes,
    pub message_id: Option<MessageId>,
}

/// An authenticated token. A connection may keep it, because each use checks for revocation.
pub struct Credential {
    catalog_key: String,
    grant: TokenGrant,
    rate_limiter: Option<Mutex<RateLimiter>>,
    pub memory: ClientMemory,
}

impl Credential {
    /// Identifies the token without revealing it.
    pub fn catalog_key(&self) -> &str {
        &self.catalog_key
    }

    pub fn covers_type(&self, type_name: &str) -> bool {
        self.grant.types.is_empty() || self.grant.types.iter().any(|name| name == type_name)
    }

    fn check_permission(&self, scope: Scope, type_name: Option<&str>) -> Result<(), CellError> {
        let deficiency = if !self.grant.scopes.iter().any(|granted| granted.includes(scope)) {
            format!("lacks the scope \"{scope}\"")
        } else if let Some(type_name) = type_name.filter(|name| !self.covers_type(name)) {
            format!("does not cover the type \"{type_name:.80}\"")
        } else {
            return Ok(());
        };
        Err(ErrorCode::Forbidden.with_message(format!(
            "token \"{}\" {deficiency}; create another with `cellswarm token create`",
            self.grant.name
        )))
    }

    fn check_rate(&self) -> Result<(), CellError> {
        match &self.rate_limiter {
            Some(limiter) if !limiter.lock().admit_request(Instant::now()) => {
                Err(ErrorCode::Overloaded.with_message(format!(
                    "token \"{}\" exceeds its limit of {} requests a second on this node; retry later",
                    self.grant.name, self.grant.max_request_rate
                )))
            }
            _ => Ok(()),
        }
    }

    fn is_revoked(&self, catalog: &Catalog) -> bool {
        !catalog.entries.contains(&self.catalog_key)
    }
}

/// Shares one credential, with its rate limit and memory, among all uses of a token on this node.
#[derive(Default)]
pub(crate) struct CredentialCache {
    credentials: Mutex<HashMap<Digest, Arc<Credential>>>,
    node_memory: ClientMemory,
}

impl CredentialCache {
    fn find_credential(&self, catalog: &Catalog, token_hash: Digest) -> Option<Arc<Credential>> {
        let mut credentials = self.credentials.lock();
        if let Some(credential) = credentials.get(&token_hash) {
            return Some(credential.clone());
        }
        let catalog_key = format_token_key(&token_hash);
        let grant: TokenGrant = catalog.entries.get(&catalog_key)?;
        let max_request_rate = grant.max_request_rate.try_into().ok();
        let rate_limiter =
            max_request_rate.map(|rate| RateLimiter::new(rate, Instant::now()).into());
        let memory = if grant.scopes.contains(&Scope::Admin) {
            self.node_memory.clone()
        } else {
            self.node_memory.create_share()
        };
        let credential = Arc::new(Credential { catalog_key, grant, rate_limiter, memory });
        credentials.insert(token_hash, credential.clone());
        Some(credential)
    }

    pub fn remove_revoked(&self, catalog: &Catalog) {
        self.credentials.lock().retain(|_, credential| !credential.is_revoked(catalog));
    }
}

impl Catalog {
    pub fn get_current_deployment(&self, type_name: &str) -> Result<&DeploymentInfo, CellError> {
        self.types.get(type_name).ok_or_else(|| {
            ErrorCode::UnknownType.with_message(format!(
                "type \"{type_name:.80}\" is not deployed; deploy it with `cellswarm deploy`"
            ))
        })
    }

    /// Returns the type's current deployment number, and whether `method` is read-only.
    fn resolve_method(
        &self,
        type_name: &str,
        method: &str,
    ) -> Result<(DeploymentNumber, bool), CellError> {
        self.check_no_restore()?;
        let DeploymentInfo { deployment, methods, .. } = self.get_current_deployment(type_name)?;
        let found = methods.iter().find(|candidate| candidate.name == method).ok_or_else(|| {
            let names: Vec<_> = methods.iter().map(|method| method.name.as_str()).collect();
            ErrorCode::UnknownMethod.with_message(format!(
                "type \"{type_name}\" has no method \"{method}\"; its methods are: {}",
                names.join(", ")
            ))
        })?;
        Ok((*deployment, found.is_read_only))
    }
}

impl Control {
    /// The budgets of the whole node, for requests without a token.
    pub fn client_memory(&self) -> &ClientMemory {
        &self.credentials.node_memory
    }

    pub async fn authenticate(
        &self,
        token: &str,
        deadline: Deadline,
    ) -> Result<Arc<Credential>, CellError> {
        let token_hash = compute_digest(token.as_bytes());
        self.query_catalog(deadline, |catalog| {
            self.credentials.find_credential(catalog, token_hash).ok_or_else(create_token_error)
        })
        .await
    }

    /// Checks revocation and permission, and counts one request against the token's rate limit.
    /// `type_name` is `None` for a request that concerns no single type.
    pub fn authorize(
        &self,
        credential: &Credential,
        scope: Scope,
        type_name: Option<&str>,
    ) -> Result<(), CellError> {
        if credential.is_revoked(&self.get_catalog()) {
            return Err(create_token_error());
        }
        credential.check_rate()?;
        credential.check_permission(scope, type_name)
    }

    /// Validates and authorizes `call`, and returns the request to submit to the node.
    pub async fn build_call(
        &self,
        credential: &Credential,
        call: Call,
        deadline: Deadline,
    ) -> Result<Request, CellError> {
        let Call { cell, method, payload, message_id } = call;
        let type_name = cell.type_name();
        self.authorize(credential, Scope::Read, Some(type_name))?;
        validate_identifier("method name", &method)?;
        if payload.len() > MAX_PAYLOAD_BYTES {
            return Err(ErrorCode::TooLarge.with_message(format!(
                "the payload is {} bytes, above the limit of {MAX_PAYLOAD_BYTES}",
                payload.len()
            )));
        }
        let (min_deployment, is_read_only) = self
            .query_catalog(deadline, |catalog| catalog.resolve_method(type_name, &method))
            .await?;
        if !is_read_only {
            credential.check_permission(Scope::Call, None)?;
        }
        let operation = Operation::Call { method, payload, is_read_only, min_deployment };
        Ok(Request { cell, message_id, original_id: None, operation })
    }

    /// Fails with `unknown_type` unless `type_name` is deployed.
    pub async fn require_type(&self, type_name: &str, deadline: Deadline) -> Result<(), CellError> {
        self.query_catalog(deadline, |catalog| catalog.get_current_deployment(type_name).map(drop))
            .await
    }

    /// Returns, with the error to report, when this node learns that the token is revoked.
    pub async fn wait_for_revocation(&self, credential: &Credential) -> CellError {
        _ = self.watch_catalog().wait_for(|catalog| credential.is_revoked(catalog)).await;
        create_token_error()
    }

    /// Runs `query` on this node's copy and, if it fails there, on a fresh one.
    pub(crate) async fn query_catalog<T>(
        &self,
        deadline: Deadline,
        query: impl Fn(&Catalog) -> Result<T, CellError>,
    ) -> Result<T, CellError> {
        if let Ok(value) = query(&self.get_catalog()) {
            return Ok(value);
        }
        // Boxing keeps the rare path's state out of every request's future.
        query(&*Box::pin(self.refresh_catalog(deadline)).await?)
    }
}

fn create_token_error() -> CellError {
    ErrorCode::Unauthorized
        .with_message("the token is unknown or revoked; create one with `cellswarm token create`")
}
