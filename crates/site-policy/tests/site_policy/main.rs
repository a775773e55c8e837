//! Site policies, on a plant whose true gains can be computed by hand.

mod changing_logs;
mod fixture;
mod formats;
mod limits;
mod lookahead;
mod site_policy;
mod state_support;
