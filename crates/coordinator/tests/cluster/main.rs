//! Whole clusters in one process, over real sockets and disks, driven through the public API.

mod access;
mod bounds;
mod changed_tasks;
mod confirmed_scores;
mod harness;
mod impaired_leaders;
mod large_fleets;
mod last_round;
mod links;
mod patches;
mod reference_commands;
mod releases;
mod repair;
mod rounds;
mod shards;
mod unreachable;
mod uploads;
