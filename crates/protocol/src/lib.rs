//! What sites, operators and nodes share in order to talk: certificates, mutual TLS, wire types and the HTTP client.
//!
//! This crate knows nothing about learning, and no message type can hold a log row.

pub mod files;
pub mod pki;
pub mod tls;
