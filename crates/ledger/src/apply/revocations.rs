//! Revoked administrators, monitors and nodes. A site's revocation is its registry entry.

use super::{Ledger, Outcome, require};
use crate::tables::{REVOCATIONS, REVOKED_IDENTITIES};
use crate::{Queries, Revocation, RunSpec};

impl Ledger<'_> {
    pub(super) fn revoke_identity(&mut self, identity: String) -> Outcome<()> {
        let limit = RunSpec::MAX_LABEL_BYTES;
        require!(identity.len() <= limit, InvalidArgument, "identity must have at most {limit} bytes");
        if !self.store.list_revoked_identities()?.contains(&identity) {
            REVOKED_IDENTITIES.put_record(self.store, &identity, &identity)?;
            self.state.revocation_count += 1;
        }
        self.invalidate_revoked_administrators_tokens()
    }

    pub(super) fn invalidate_revoked_administrators_tokens(&mut self) -> Outcome<()> {
        let identities = if self.has_version_4_rules() { self.store.list_revoked_identities()? } else { Vec::new() };
        let mut administrators = identities.iter().filter_map(|identity| identity.strip_prefix("operator "));
        administrators.try_for_each(|administrator| {
            self.run_in_each_task(|ledger| ledger.invalidate_administrator_tokens(administrator))
        })
    }

    /// Moves the identities of the list before version 5 into their table.
    pub(super) fn migrate_revocations(&mut self) -> Outcome<()> {
        for revocation in REVOCATIONS.take_all(self.store)?.into_iter().flat_map(|list| list.revocations) {
            if let Revocation::Identity(identity) = revocation {
                REVOKED_IDENTITIES.put_record(self.store, &identity, &identity)?;
            }
        }
        Ok(())
    }
}
