//! Site policies and the fleet check, on a plant whose true gains can be computed by hand.

mod fixture;
mod fleet_check;
mod formats;
mod lookahead;
mod site_policy;
