//! The pure state machine that enforces the five promises.

mod codec;
mod command;
mod ids;
mod records;
mod rules;
mod store;

pub use codec::{FORMAT_VERSION, decode, encode};
pub use command::*;
pub use ids::*;
pub use records::*;
pub use rules::*;
pub use store::*;
