//! Finds the ledger's refusal of a command before it is proposed, so that a refused request stores nothing.

use pessimist_ledger::{
    Command, CommandError, Entry, Order, ReadStore, Response, Store, StoreError, StoreResult, apply_command,
};

/// Fails at the first write. Each of the ledger's handlers finishes its checks before that.
struct ReadOnlyStore<'a>(&'a dyn ReadStore);

impl ReadStore for ReadOnlyStore<'_> {
    fn get_value(&self, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.0.get_value(key)
    }

    fn scan_range(&self, start: &[u8], end: &[u8], order: Order, limit: usize) -> StoreResult<Vec<Entry>> {
        self.0.scan_range(start, end, order, limit)
    }
}

impl Store for ReadOnlyStore<'_> {
    fn put_value(&mut self, key: &[u8], _: &[u8]) -> StoreResult<()> {
        self.delete_key(key)
    }

    fn delete_key(&mut self, _: &[u8]) -> StoreResult<()> {
        Err(StoreError::Backend("the store is read-only".into()))
    }
}

/// Returns the error with which `ledger` would refuse `command`. It returns `None` for a refusal that the ledger
/// records, and for the commands of a round, whose checks grow with the fleet and would run twice.
pub fn find_refusal(ledger: &dyn ReadStore, command: &Command) -> Option<CommandError> {
    let inner_command = if let Command::ForTask { command, .. } = command { command } else { command };
    if let Command::OpenRound { .. }
    | Command::RecordUploads { .. }
    | Command::SealRound { .. }
    | Command::SubmitCandidate(_) = inner_command
    {
        return None;
    }
    match apply_command(&mut ReadOnlyStore(ledger), command.clone()) {
        Ok(Response::Error(error)) => Some(error),
        _ => None,
    }
}
