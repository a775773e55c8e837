//! The rules for what a site's lease depends on.

use super::{Ledger, Outcome};
use crate::{Response, SiteLeaseCommand};

impl Ledger<'_> {
    pub(super) fn apply_site_lease_command(&mut self, command: SiteLeaseCommand) -> Outcome<Response> {
        match command {}
    }
}
