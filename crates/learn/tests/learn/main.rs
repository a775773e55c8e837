//! Tests of the public API.

mod fixture;
mod formats;
mod learning;
mod upgrade;
