//! The monthly savings that sites agree to share. They are no decisions: each agent sends its own again after a recovery.

use pessimist_types::{QuantityTotals, SiteId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::tables::Table;
use crate::{ReadStore, StoreResult};

pub(crate) const SITE_SAVINGS: Table<SiteId, SiteSavings> = Table::new(96);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteSavings {
    pub site: SiteId,
    pub quantities: Vec<QuantityTotals>,
}

pub trait SavingsQueries: ReadStore {
    fn list_site_savings(&self, after: Option<&SiteId>, limit: usize) -> StoreResult<Vec<SiteSavings>> {
        SITE_SAVINGS.list_after(self, after, limit)
    }

    fn get_site_savings(&self, site: &SiteId) -> StoreResult<Option<SiteSavings>> {
        SITE_SAVINGS.get_record(self, site)
    }
}

impl<T: ReadStore + ?Sized> SavingsQueries for T {}
