//! Records and lists which administrator changed what.

use axum::Json;
use axum::extract::{Query, State};
use pessimist_ledger::{AdministratorRequest, Change, Command, CommandError, NodeRequest, Queries, Response};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{MAX_PAGE_SIZE, PageQuery};
use pessimist_types::Hash;
use utoipa_axum::routes;

use super::access::AdministratorCaller;
use super::{CoordinatorState, Routes, clamp_page_size, convert_to_upper_bound};
use crate::error::Result;
use crate::state::{Coordinator, propose_for};

pub fn create_routes() -> Routes {
    Routes::new().routes(routes!(list_changes))
}

/// Proposes the commands of one request in an administrator's name.
pub struct AdministratorProposer<'a> {
    coordinator: &'a Coordinator,
    caller: &'a AdministratorCaller,
    request_id: Option<Hash>,
}

impl Coordinator {
    pub fn with_administrator<'a>(&'a self, caller: &'a AdministratorCaller) -> AdministratorProposer<'a> {
        AdministratorProposer { coordinator: self, caller, request_id: caller.request_id }
    }

    /// Records the request and then runs `change`, which is dropped as soon as a later request names the same node or
    /// the administrator is revoked. `change` can wait for minutes, and a membership entry cannot carry the ledger's
    /// check.
    pub async fn change_membership(
        &self,
        caller: &AdministratorCaller,
        request: NodeRequest,
        node: &str,
        change: impl Future<Output = Result<(), pessimist_consensus::Error>>,
    ) -> Result<()> {
        let command = Command::RecordNodeRequest { request, node: node.to_owned() };
        let subject = command.list_subjects().written.pop().expect("a node request writes one subject");
        let sequence = propose_for!(Accepted, self.with_administrator(caller), command);
        tokio::select! {
            biased;
            () = self.wait_for_ledger(|ledger| ledger.is_administrator_revoked(&caller.name)) => {
                Err(CommandError::AdministratorRevoked(caller.name.clone()).into())
            }
            () = self.wait_for_ledger(|ledger| Ok(ledger.get_subject_sequence(&subject)? > sequence)) => {
                Err(CommandError::from_later_change(&subject).into())
            }
            result = change => Ok(result?),
        }
    }

    async fn propose_and_log_changes(&self, administrator: &str, command: Command) -> Result<Response> {
        let last_change = self.read_ledger(|ledger| ledger.list_changes(None, 1))?.pop();
        let response = self.propose_command(command).await?;
        let after = last_change.map(|last| last.change);
        let new_changes = self.read_ledger(|ledger| ledger.list_changes_after(after, MAX_PAGE_SIZE));
        for change in new_changes.iter().flatten().filter(|change| change.operator == administrator) {
            // Concurrent requests of one administrator see overlapping ranges of changes, in any order.
            if self.logged_changes.lock().insert(change.change) {
                tracing::info!(operator = administrator, change = change.change, "an operator {}", change.description);
            }
        }
        Ok(response)
    }
}

impl AdministratorProposer<'_> {
    /// For a further command of the same request, which needs its own stored answer.
    pub fn with_step(self, step: usize) -> Self {
        let derive_id = |id: Hash| Hash::digest_bytes(&[&id.0[..], &(step as u64).to_le_bytes()].concat());
        Self { request_id: self.request_id.map(derive_id), ..self }
    }

    pub async fn propose_command(&self, command: Command) -> Result<Response> {
        let Self { coordinator, caller, request_id } = *self;
        let request = Command::AdministratorRequest(AdministratorRequest {
            administrator: caller.name.clone(),
            id: request_id,
            revision: caller.revision,
            command: Box::new(command),
            now_ms: get_now_ms(),
        });
        coordinator.propose_and_log_changes(&caller.name, request).await
    }
}

/// List the administrators' changes
#[utoipa::path(
    get, path = "/v1/changes", tag = "operator", params(PageQuery),
    responses((status = OK, description = "One page, newest first", body = Vec<Change>)),
)]
async fn list_changes(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Query(page): Query<PageQuery>,
) -> Result<Json<Vec<Change>>> {
    let (before, limit) = (convert_to_upper_bound(page.from), clamp_page_size(page.limit));
    coordinator.read_ledger(|ledger| ledger.list_changes(before, limit)).map(Json)
}
