//! Site policies and the fleet check, on a plant whose true gains can be computed by hand.

mod changing_logs;
mod fixture;
mod fleet_check;
mod formats;
mod limits;
mod lookahead;
mod site_policy;
