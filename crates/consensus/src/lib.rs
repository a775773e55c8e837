//! The ledger, replicated with Raft.
