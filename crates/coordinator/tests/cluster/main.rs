//! Whole clusters in one process, over real sockets and disks, driven through the public API.

mod access;
mod harness;
mod repair;
mod rounds;
mod uploads;
