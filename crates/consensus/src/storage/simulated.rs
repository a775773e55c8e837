//! A node's log and state machine on disks that the seeded simulation supplies, called as openraft calls them.

use std::io;
use std::path::Path;
use std::sync::Arc;

use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use redb::StorageBackend;
use tokio::runtime::Runtime;

use super::{Database, FaultLatch, LedgerView, LogStore, StateMachine};
use crate::types::{Cluster, Entry, Identity, LeaderId, LogId, Proposal};

const LEADER_ID: LeaderId = LeaderId { term: 1, node_id: 1 };

pub struct SimulatedStorage {
    log: LogStore,
    state_machine: StateMachine,
    /// Dropped last, since it waits for the log's writer.
    runtime: Runtime,
}

impl SimulatedStorage {
    /// Empty disks get an empty log and ledger.
    pub fn open_disks(log_disk: impl StorageBackend, ledger_disk: impl StorageBackend) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        let is_new = log_disk.len().map_err(io::Error::other)? == 0;
        let state_machine =
            StateMachine::new(Database::open_backend(Box::new(ledger_disk))?, Path::new(""), FaultLatch::default())?;
        let database = Database::open_backend(Box::new(log_disk))?;
        if is_new {
            LogStore::initialize_database(&database, Identity { cluster: Cluster { id: 1, epoch: 0 }, node_id: 1 })?;
            state_machine.make_durable()?;
        }
        let (log, _) =
            runtime.block_on(async { LogStore::open_database(database, FaultLatch::default(), Arc::default()) })?;
        Ok(Self { log, state_machine, runtime })
    }

    pub fn count_entries(&self) -> usize {
        self.log.get_last_log_id().next_index() as usize
    }

    /// Returns once the encoded `commands` are durable.
    pub fn append_commands(&mut self, commands: &[Vec<u8>]) -> io::Result<()> {
        let create_entry = |(index, command): (u64, &Vec<u8>)| Entry {
            log_id: LogId::new(LEADER_ID, index),
            payload: EntryPayload::Normal(Proposal { origin_index: index, nonce: 0, command: command.clone().into() }),
        };
        let entries: Vec<_> = (self.count_entries() as u64..).zip(commands).map(create_entry).collect();
        Ok(self.runtime.block_on(self.log.blocking_append(entries))?)
    }

    /// Applies the rest of the log, and returns the ledger.
    pub fn apply_log(&self) -> io::Result<LedgerView> {
        let next_index = self.state_machine.create_view()?.get_applied_state()?.last_log_id.next_index();
        let entries = self.log.list_entries(next_index..=u64::MAX);
        if next_index + entries.len() as u64 != self.count_entries() as u64 {
            return Err(io::Error::other(format!("the log does not continue the ledger's {next_index} entries")));
        }
        self.state_machine.apply_entries(entries)?;
        Ok(self.state_machine.create_view()?)
    }

    pub fn build_snapshot(&mut self) -> io::Result<()> {
        self.runtime.block_on(self.state_machine.build_snapshot()).map(drop)
    }

    /// Begins to delete every entry. The log must have one.
    pub fn purge_log(&mut self) -> io::Result<()> {
        let log_id = self.log.get_last_log_id().expect("the log has an entry");
        self.runtime.block_on(self.log.purge(log_id))
    }

    pub fn flush_log(&self) -> io::Result<()> {
        Ok(self.runtime.block_on(self.log.flush_writes())?)
    }
}
