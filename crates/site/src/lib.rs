//! The site agent.

pub mod state;
