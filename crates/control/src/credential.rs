//! What an authenticated token permits, and the cache of the tokens in use on this node.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use cellswarm_api::{CellPattern, Scope, TokenGrant};
use cellswarm_types::{CellError, CellName, ErrorCode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::rate_limit::RateLimiter;
use crate::tokens::format_token_key;
use crate::{Authorizer, Catalog, ClientMemory};

/// Above this many credentials, the cache drops those that no connection or request holds.
const MIN_EVICTION_THRESHOLD: usize = 1024;

/// What a request accesses.
#[derive(Clone, Copy, Debug)]
pub enum Resource<'a> {
    /// No single type.
    Swarm,
    /// Every cell of the type.
    Type(&'a str),
    /// At least one cell of the type. The caller filters with [`Credential::covers_cell`].
    AnyCellOf(&'a str),
    Cell(&'a CellName),
    Method(&'a CellName, &'a str),
    /// Data of the whole site, which a token that is limited to types or cells must not see.
    AllCells,
}

impl<'a> From<Option<&'a str>> for Resource<'a> {
    fn from(type_name: Option<&'a str>) -> Self {
        type_name.map_or(Self::Swarm, Self::Type)
    }
}

impl<'a> From<&'a CellName> for Resource<'a> {
    fn from(cell: &'a CellName) -> Self {
        Self::Cell(cell)
    }
}

/// An authenticated token. A connection may keep it, because each use checks for revocation.
pub struct Credential {
    catalog_key: String,
    grant: TokenGrant,
    is_revoked: AtomicBool,
    rate_limiter: Option<Mutex<RateLimiter>>,
    pub memory: ClientMemory,
}

/// An empty list of limits allows everything.
fn is_allowed<T>(limits: &[T], matches: impl Fn(&T) -> bool) -> bool {
    limits.is_empty() || limits.iter().any(matches)
}

fn covers_cells(
    grant: &TokenGrant,
    type_name: &str,
    matches: impl Fn(&CellPattern) -> bool,
) -> bool {
    is_allowed(&grant.types, |name| name == type_name) && is_allowed(&grant.cells, matches)
}

fn covers_cell(types: &[String], cells: &[CellPattern], cell: &CellName) -> bool {
    is_allowed(types, |name| name == cell.type_name())
        && is_allowed(cells, |pattern| pattern.matches_cell(cell))
}

/// The cells that a token covers, for a request to other nodes. A grant itself has only a JSON form.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CellLimits {
    types: Vec<String>,
    cells: Vec<CellPattern>,
}

impl CellLimits {
    pub fn covers_cell(&self, cell: &CellName) -> bool {
        covers_cell(&self.types, &self.cells, cell)
    }
}

impl Credential {
    pub(crate) fn get_cell_limits(&self) -> CellLimits {
        CellLimits { types: self.grant.types.clone(), cells: self.grant.cells.clone() }
    }

    /// Identifies the token without revealing it.
    pub fn catalog_key(&self) -> &str {
        &self.catalog_key
    }

    /// The operator's label of the token.
    pub fn name(&self) -> &str {
        &self.grant.name
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Relaxed)
    }

    pub fn is_admin(&self) -> bool {
        self.grant.scopes.contains(&Scope::Admin)
    }

    pub fn has_scope(&self, scope: Scope) -> bool {
        self.grant.scopes.iter().any(|granted| granted.includes(scope))
    }

    /// Returns true if the token's calls belong in the audit log.
    pub fn is_audited(&self) -> bool {
        self.grant.is_audited
    }

    /// Returns true if the token can change nothing.
    pub fn is_read_only(&self) -> bool {
        self.grant.scopes.iter().all(|&scope| scope == Scope::Read)
    }

    /// Returns true if the token covers at least one cell of the type.
    pub fn covers_type(&self, type_name: &str) -> bool {
        covers_cells(&self.grant, type_name, |pattern| pattern.matches_type(type_name))
    }

    pub fn covers_cell(&self, cell: &CellName) -> bool {
        covers_cell(&self.grant.types, &self.grant.cells, cell)
    }

    /// Only a token without limits covers a `name` that fails to parse, such as a system cell's.
    pub fn covers_cell_text(&self, name: &str) -> bool {
        name.parse()
            .map_or(covers_cells(&self.grant, name, |_| false), |cell| self.covers_cell(&cell))
    }

    pub(crate) fn check_permission(
        &self,
        scope: Scope,
        resource: Resource,
    ) -> Result<(), CellError> {
        let deficiency = match resource {
            _ if !self.has_scope(scope) => {
                format!("lacks the scope \"{scope}\"")
            }
            Resource::Type(name) | Resource::AnyCellOf(name) if !self.covers_type(name) => {
                format!("does not cover the type \"{name:.80}\"")
            }
            Resource::Type(name)
                if !covers_cells(&self.grant, name, |pattern| pattern.matches_whole_type(name)) =>
            {
                format!("does not cover every cell of the type \"{name:.80}\"")
            }
            Resource::Cell(cell) | Resource::Method(cell, _) if !self.covers_cell(cell) => {
                format!("does not cover the cell \"{cell}\"")
            }
            Resource::Method(_, method)
                if !is_allowed(&self.grant.methods, |name| name == method) =>
            {
                format!("does not cover the method \"{method:.80}\"")
            }
            Resource::AllCells if !(self.grant.types.is_empty() && self.grant.cells.is_empty()) => {
                "is limited to some types or cells".into()
            }
            _ => return Ok(()),
        };
        Err(ErrorCode::Forbidden.with_message(format!(
            "token \"{}\" {deficiency}; create another with `cellswarm token create`",
            self.grant.name
        )))
    }

    pub(crate) fn check_rate(&self) -> Result<(), CellError> {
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
}

/// Shares one credential, with its rate limit and memory, among all uses of a token on this node.
#[derive(Default)]
pub(crate) struct CredentialCache {
    state: Mutex<CacheState>,
    pub node_memory: ClientMemory,
}

#[derive(Default)]
struct CacheState {
    credentials: HashMap<Digest, Arc<Credential>>,
    eviction_threshold: usize,
}

impl CredentialCache {
    fn create_credential(&self, catalog_key: String, grant: TokenGrant) -> Credential {
        let max_request_rate = grant.max_request_rate.try_into().ok();
        let rate_limiter =
            max_request_rate.map(|rate| RateLimiter::new(rate, Instant::now()).into());
        let memory = if grant.scopes.contains(&Scope::Admin) {
            self.node_memory.clone()
        } else {
            self.node_memory.create_share()
        };
        Credential { catalog_key, grant, is_revoked: false.into(), rate_limiter, memory }
    }

    /// Call this after `catalog` has become the node's copy.
    pub fn remove_revoked(&self, catalog: &Catalog) {
        self.state.lock().credentials.retain(|_, credential| {
            let is_valid = catalog.contains_token(&credential.catalog_key);
            credential.is_revoked.store(!is_valid, Relaxed);
            is_valid
        });
    }
}

impl Authorizer {
    /// Looks `token_hash` up in this node's copy of the catalog.
    pub(crate) fn find_credential(&self, token_hash: Digest) -> Option<Arc<Credential>> {
        let state = &mut *self.credentials.state.lock();
        if let Some(credential) = state.credentials.get(&token_hash) {
            return Some(credential.clone());
        }
        let catalog_key = format_token_key(&token_hash);
        // The catalog is read under the lock, so `remove_revoked` cannot miss this credential.
        let grant = self.catalog.get_catalog().find_grant(&catalog_key)?;
        if state.credentials.len() >= state.eviction_threshold {
            state.credentials.retain(|_, credential| Arc::strong_count(credential) > 1);
            state.eviction_threshold = state.credentials.len() + MIN_EVICTION_THRESHOLD;
        }
        let credential = Arc::new(self.credentials.create_credential(catalog_key, grant));
        state.credentials.insert(token_hash, credential.clone());
        Some(credential)
    }
}
