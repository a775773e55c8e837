//! What sites, administrators and nodes share in order to talk: certificates, mutual TLS, wire types and the HTTP
//! client.
//!
//! This crate knows nothing about learning, and no message type can hold a log row.

mod administration;
mod client;
pub mod compression;
pub mod delta;
mod handshakes;
pub mod patch;
pub mod pki;
pub mod probe;
pub mod runtime;
pub mod tls;
pub mod webhook;
pub mod wire;

pub use client::{Client, ClientError, ClientOptions};
