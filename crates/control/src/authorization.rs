//! Authenticates tokens and turns calls into requests, for every client protocol.
//!
//! # Invariant
//!
//! `unauthorized`, `unknown_type` and `unknown_method` are never concluded from a stale catalog:
//! a miss is first confirmed by a quorum read, and is `unavailable` if that read fails. A hit needs
//! no other node, and its future is ready at the first poll.

use std::sync::Arc;

use bytes::Bytes;
use cellswarm_api::{DeploymentInfo, Scope};
use cellswarm_types::{
    Cause, CauseId, CellError, CellName, DeploymentNumber, ErrorCode, MAX_PAYLOAD_BYTES, MessageId,
    Operation, Request, create_private_method_error, validate_identifier,
};

use crate::credential::CredentialCache;
use crate::digest::{Digest, compute_digest};
use crate::tokens::{format_token_key, get_token_shard, parse_token_key};
use crate::{Catalog, CatalogStore, ClientMemory, Credential, Deadline, Resource, Swarm};

/// A message as a client sent it.
#[derive(Clone, Debug)]
pub struct Call {
    pub cell: CellName,
    pub method: String,
    pub payload: Bytes,
    pub message_id: Option<MessageId>,
}

impl Catalog {
    pub fn get_current_deployment(&self, type_name: &str) -> Result<&DeploymentInfo, CellError> {
        self.types.get(type_name).ok_or_else(|| create_unknown_type_error(type_name))
    }

    /// Returns the deployment that `cell` runs.
    pub fn get_cell_deployment(&self, cell: &CellName) -> Result<&DeploymentInfo, CellError> {
        let is_selected = |info: &&DeploymentInfo| {
            info.canary.as_ref().is_some_and(|selector| selector.matches_cell(cell))
        };
        let canary = self.canaries.get(cell.type_name()).filter(is_selected);
        canary.map_or_else(|| self.get_current_deployment(cell.type_name()), Ok)
    }

    /// Returns the number of the deployment that `cell` runs, and whether `method` is read-only and
    /// tracks causes.
    pub fn resolve_method(
        &self,
        cell: &CellName,
        method: &str,
    ) -> Result<(DeploymentNumber, bool, bool), CellError> {
        self.check_no_restore()?;
        let DeploymentInfo { type_name, deployment, methods, .. } =
            self.get_cell_deployment(cell)?;
        let found = methods.iter().find(|candidate| candidate.name == method).ok_or_else(|| {
            let public_methods = methods.iter().filter(|method| !method.is_private);
            let names: Vec<_> = public_methods.map(|method| method.name.as_str()).collect();
            let scope = match self.canaries.contains_key(type_name) {
                true => format!(" in deployment {deployment}, which cell {cell} runs"),
                false => String::new(),
            };
            ErrorCode::UnknownMethod.with_message(format!(
                "type \"{type_name}\" has no method \"{method}\"{scope}; its methods are: {}",
                names.join(", ")
            ))
        })?;
        if found.is_private {
            return Err(create_private_method_error(method));
        }
        Ok((*deployment, found.is_read_only, found.tracks_causes))
    }
}

/// Decides every client's request.
pub struct Authorizer {
    swarm: Swarm,
    pub(crate) catalog: Arc<CatalogStore>,
    pub(crate) credentials: Arc<CredentialCache>,
}

impl Authorizer {
    pub(crate) fn new(
        swarm: &Swarm,
        catalog: &Arc<CatalogStore>,
        credentials: Arc<CredentialCache>,
    ) -> Arc<Self> {
        Arc::new(Self { swarm: swarm.clone(), catalog: catalog.clone(), credentials })
    }

    /// The budgets of the whole node, for requests without a token.
    pub fn client_memory(&self) -> &ClientMemory {
        &self.credentials.node_memory
    }

    pub async fn authenticate(
        &self,
        token: &str,
        deadline: Deadline,
    ) -> Result<Arc<Credential>, CellError> {
        self.authenticate_hash(compute_digest(token.as_bytes()), deadline).await
    }

    /// Returns the credential with a [`Credential::catalog_key`] that a node has stored. The key is
    /// not secret, so it must never come from a client.
    pub async fn authenticate_key(
        &self,
        catalog_key: &str,
        deadline: Deadline,
    ) -> Result<Arc<Credential>, CellError> {
        let token_hash = parse_token_key(catalog_key).ok_or_else(create_token_error)?;
        self.authenticate_hash(token_hash, deadline).await
    }

    async fn authenticate_hash(
        &self,
        token_hash: Digest,
        deadline: Deadline,
    ) -> Result<Arc<Credential>, CellError> {
        if let Some(credential) = self.find_credential(token_hash) {
            return Ok(credential);
        }
        let refresh_shard = async {
            self.catalog.refresh_catalog(deadline).await?;
            self.catalog
                .fetch_listed_shard(get_token_shard(&format_token_key(&token_hash)), deadline)
                .await
        };
        Box::pin(refresh_shard).await?;
        self.find_credential(token_hash).ok_or_else(create_token_error)
    }

    /// Checks revocation and permission, and counts one request against the token's rate limit.
    pub fn authorize<'a>(
        &self,
        credential: &Credential,
        scope: Scope,
        resource: impl Into<Resource<'a>>,
    ) -> Result<(), CellError> {
        if credential.is_revoked() {
            return Err(create_token_error());
        }
        credential.check_rate()?;
        credential.check_permission(scope, resource.into())
    }

    /// Validates and authorizes `call`, and returns the request to submit to the node.
    pub async fn build_call(
        &self,
        credential: &Credential,
        call: Call,
        deadline: Deadline,
    ) -> Result<Request, CellError> {
        let Call { cell, method, payload, message_id } = call;
        self.authorize(credential, Scope::Read, Resource::Method(&cell, &method))?;
        validate_identifier("method name", &method)?;
        if payload.len() > MAX_PAYLOAD_BYTES {
            return Err(ErrorCode::TooLarge.with_message(format!(
                "the payload is {} bytes, above the limit of {MAX_PAYLOAD_BYTES}",
                payload.len()
            )));
        }
        let (min_deployment, is_read_only, tracks_causes) = self
            .catalog
            .query_catalog(deadline, |catalog| catalog.resolve_method(&cell, &method))
            .await?;
        if !is_read_only {
            credential.check_permission(Scope::Call, Resource::Swarm)?;
        }
        if cell.instance_name().trim() != cell.instance_name() {
            Box::pin(self.require_padded_cell(&cell, deadline)).await?;
        }
        let operation = Operation::Call { method, payload, is_read_only, min_deployment };
        let mut request = Request { message_id, ..Request::new(cell, operation) };
        if tracks_causes {
            self.track_cause(&mut request, credential);
        }
        Ok(request)
    }

    /// Makes the call `request` the first message of a chain, unless it already is. All attempts with
    /// one message ID of a client have the same cause ID.
    pub fn track_cause(&self, request: &mut Request, credential: &Credential) -> CauseId {
        request.get_cause_id().unwrap_or_else(|| {
            // A read ignores its message ID, and a client may use that again.
            let message_id = request.message_id.filter(|_| request.operation.needs_message_id());
            let id =
                match (message_id, &request.operation) {
                    // After a reset of its sender, the same message ID names another message.
                    (Some(id), Operation::Call { method, payload, .. }) => CauseId::from_identity(
                        &(&request.cell, id.sender, id.sequence, method, payload),
                    ),
                    _ => CauseId(rand::random()),
                };
            let received_at = self.swarm.node.read_clock().calendar.unix_ms;
            let caller = Some(credential.name().to_owned());
            request.set_cause(Arc::new(Cause { id, caller, received_at }));
            id
        })
    }

    /// A name with surrounding whitespace is a mistake, unless an earlier version created its cell.
    async fn require_padded_cell(
        &self,
        cell: &CellName,
        deadline: Deadline,
    ) -> Result<(), CellError> {
        match self.swarm.submit_operation(cell.clone(), Operation::GetVersion, deadline).await {
            Ok(response) if response.version > 0 => Ok(()),
            Err(error) if error.code != ErrorCode::UnknownCell => Err(error),
            _ => Err(ErrorCode::InvalidRequest.with_message(format!(
                "cell name \"{}\" must not start or end with whitespace",
                cell.instance_name()
            ))),
        }
    }

    /// Returns, with the error to report, when this node learns that the token is revoked.
    pub async fn wait_for_revocation(&self, credential: &Credential) -> CellError {
        _ = self
            .catalog
            .watch_catalog()
            .wait_for(|catalog| !catalog.contains_token(credential.catalog_key()))
            .await;
        create_token_error()
    }
}

fn create_token_error() -> CellError {
    ErrorCode::Unauthorized
        .with_message("the token is unknown or revoked; create one with `cellswarm token create`")
}

pub fn create_unknown_type_error(type_name: &str) -> CellError {
    ErrorCode::UnknownType.with_message(format!(
        "type \"{type_name:.80}\" is not deployed; deploy it with `cellswarm deploy`"
    ))
}
