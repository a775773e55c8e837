//! Enrolment, certificates and the status of sites.

use pessimist_types::{Hash, SiteId};

use super::uploads::find_status_rejection;
use super::{Ledger, Outcome, require};
use crate::records::KEY_POSITIONS;
use crate::tables::{DEPARTED_SITES, ISSUED_TOKENS, RETAINED_SUSPENSIONS, SITES};
use crate::{
    ChangeKind, CommandError, EnrolmentToken, Queries, RecoveryQueries, Site, SiteCertificate, SiteStatistics,
    SiteStatus, Subject,
};

pub(super) fn create_site(id: SiteId) -> Site {
    Site {
        id,
        status: SiteStatus::Invited,
        first_round: 0,
        token: None,
        certificate: None,
        previous_key_hash: None,
        statistics: SiteStatistics::default(),
        tags: Default::default(),
    }
}

impl Ledger<'_> {
    pub(super) fn load_site(&self, id: &SiteId) -> Outcome<Site> {
        Ok(self.store.get_site(id)?.ok_or_else(|| CommandError::UnknownSite(id.clone()))?)
    }

    pub(super) fn register_sites(&mut self, ids: Vec<SiteId>) -> Outcome<()> {
        ids.iter().try_for_each(|id| self.check_site_claim(id))?;
        for id in ids {
            self.claim_site(&id)?;
            if self.store.get_site(&id)?.is_none() {
                if self.has_version_6_rules() {
                    self.outdate_requests(&Subject::Site(id.clone()))?;
                }
                self.save_site(create_site(id), SiteStatus::Active)?;
            }
        }
        Ok(())
    }

    pub(super) fn invite_site(&mut self, id: SiteId, token: EnrolmentToken) -> Outcome<Site> {
        let mut site = self.store.get_site(&id)?.unwrap_or_else(|| create_site(id));
        // A delayed duplicate must not revive a token that was used, replaced or revoked.
        if ISSUED_TOKENS.get_record(self.store, &token.hash)?.is_none() {
            self.claim_site(&site.id)?;
            ISSUED_TOKENS.put_record(self.store, &token.hash, &())?;
            site.token = Some(token);
            SITES.put_record(self.store, &site.id, &site)?;
        }
        Ok(site)
    }

    /// The lost history may have used, replaced or revoked any token that is unused in the restored state.
    pub(super) fn invalidate_restored_tokens(&mut self) -> Outcome<()> {
        for mut site in SITES.list_all(self.store)? {
            if site.token.take().is_some() {
                SITES.put_record(self.store, &site.id, &site)?;
            }
        }
        Ok(())
    }

    /// Removes the unused tokens that `administrator` has issued. Each would let its holder replace a site's key.
    pub(super) fn invalidate_administrator_tokens(&mut self, administrator: &str) -> Outcome<()> {
        let changes = self.store.list_changes(None, usize::MAX)?;
        for site in SITES.list_all(self.store)?.into_iter().filter(|site| site.token.is_some()) {
            let mut invitations = changes.iter().filter(|change| change.kind == ChangeKind::InviteSite);
            let last_invitation = invitations.find(|change| change.site.as_ref() == Some(&site.id));
            if last_invitation.is_some_and(|change| change.operator == administrator) {
                SITES.put_record(self.store, &site.id.clone(), &Site { token: None, ..site })?;
            }
        }
        Ok(())
    }

    pub(super) fn enrol_site(
        &mut self,
        id: &SiteId,
        token_hash: Hash,
        certificate: SiteCertificate,
        now_ms: u64,
    ) -> Outcome<Site> {
        let mut site = self.load_site(id)?;
        match site.token.take_if(|token| token.hash == token_hash) {
            Some(token) if now_ms > token.expires_at_ms => Err(CommandError::TokenExpired.into()),
            Some(_) => {
                if site.certificate.is_some_and(|previous| previous.key_hash != certificate.key_hash) {
                    self.state.revocation_count += 1;
                }
                self.outdate_requests(&Subject::Site(id.clone()))?;
                self.record_site_change(id, |change| change.has_key = true)?;
                site.certificate = Some(certificate);
                site.previous_key_hash = None;
                let status = if self.has_suspension(&site)? { SiteStatus::Suspended } else { SiteStatus::Active };
                let site = self.save_site(site, status)?;
                // An enrolment outranks every lost entry, even if the site keeps its key.
                if KEY_POSITIONS.get_record(self.store, id)?.is_some() {
                    KEY_POSITIONS.delete_record(self.store, id)?;
                }
                Ok(site)
            }
            None if site.certificate.is_some() && site.accepts_key(certificate.key_hash) => Ok(site),
            None => Err(CommandError::TokenInvalid.into()),
        }
    }

    pub(super) fn has_suspension(&self, site: &Site) -> Outcome<bool> {
        Ok(site.status == SiteStatus::Suspended || RETAINED_SUSPENSIONS.get_record(self.store, &site.id)?.is_some())
    }

    pub(super) fn renew_certificate(
        &mut self,
        id: &SiteId,
        presented_key_hash: Hash,
        certificate: SiteCertificate,
    ) -> Outcome<Site> {
        let mut site = self.load_site(id)?;
        if !site.accepts_key(presented_key_hash) {
            return Err(CommandError::SiteRevoked(site.id).into());
        }
        site.certificate = Some(certificate);
        site.previous_key_hash = Some(presented_key_hash);
        SITES.put_record(self.store, id, &site)?;
        self.record_registry_entry(&site)?;
        Ok(site)
    }

    pub(super) fn set_site_status(&mut self, id: &SiteId, status: SiteStatus) -> Outcome<Site> {
        // A recovery can wait for a site that only a returned statement names.
        let returned = self.store.find_returned_entry(id)?;
        let returned = returned.filter(|entry| status == SiteStatus::Revoked && entry.task == self.store.task);
        let mut site = match (self.store.get_site(id)?, returned) {
            (None, Some(entry)) => Site { certificate: entry.certificate, ..create_site(entry.site) },
            _ => self.load_site(id)?,
        };
        require!(status != SiteStatus::Invited, InvalidArgument, "the status must be active, suspended or revoked");
        match (site.status, status) {
            (earlier, SiteStatus::Revoked) => {
                self.state.revocation_count += u64::from(earlier != SiteStatus::Revoked);
                site.token = None;
            }
            (SiteStatus::Invited, _) => return Err(CommandError::UnknownSite(site.id).into()),
            (SiteStatus::Revoked, _) => return Err(CommandError::SiteRevoked(site.id).into()),
            _ => {}
        }
        self.record_site_change(id, |change| change.has_status = true)?;
        self.save_site(site, status)
    }

    /// Saves `site` with a new status, and updates `active_site_count` and the site's pending uploads to match.
    pub(super) fn save_site(&mut self, mut site: Site, status: SiteStatus) -> Outcome<Site> {
        if site.status == SiteStatus::Revoked {
            RETAINED_SUSPENSIONS.delete_record(self.store, &site.id)?;
        }
        let was_active = std::mem::replace(&mut site.status, status) == SiteStatus::Active;
        if status == SiteStatus::Active && !was_active {
            self.state.active_site_count += 1;
            site.first_round = self.state.last_round + 1;
        }
        SITES.put_record(self.store, &site.id, &site)?;
        if was_active && let Some(reason) = find_status_rejection(status) {
            self.state.active_site_count -= 1;
            if self.has_version_3_rules() && self.state.active_round.is_some_and(|round| site.first_round <= round) {
                DEPARTED_SITES.put_record(self.store, &site.id, &site.id)?;
            }
            self.reject_site_uploads(&site.id, reason)?;
        }
        self.record_registry_entry(&site)?;
        self.load_site(&site.id)
    }
}
