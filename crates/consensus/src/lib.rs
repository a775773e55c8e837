//! The ledger, replicated with Raft.

pub mod rules;
