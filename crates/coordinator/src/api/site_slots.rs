//! Holds a slot of the transfer window for each site that was admitted and whose upload has not arrived yet.
//!
//! A patch is too small to ask for its own admission. So if sites train briefly, the slot of a download lasts until the
//! upload, and the node starts one cycle for each that ends. See journal/decisions/cluster/overload.md.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pessimist_types::SiteId;
use tokio::time::Instant;

use super::transfer_window::TransferSlot;

/// How long a site holds a slot at most. A slower one is limited by its own link or CPU, and adds little to the load.
pub const MAX_HOLD_TIME: Duration = Duration::from_secs(2);
/// The weight of one cycle in `SlotTable::expired_share`.
const CYCLE_WEIGHT: f64 = 1.0 / 16.0;
/// While most cycles outlast their slots, one in this many still holds one, in order to notice shorter training.
const CYCLE_SAMPLE_INTERVAL: u64 = 64;

/// Clones share the slots.
#[derive(Clone, Default)]
pub struct SiteSlots(Arc<Mutex<SlotTable>>);

#[derive(Default)]
struct SlotTable {
    slots: HashMap<SiteId, HeldSlot>,
    /// The moving share of the cycles that took longer than `MAX_HOLD_TIME`.
    expired_share: f64,
    cycle_count: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum SlotPurpose {
    /// The download, the training and the upload.
    Cycle,
    Upload,
}

struct HeldSlot {
    _slot: TransferSlot,
    purpose: SlotPurpose,
    expires_at: Instant,
}

impl SlotTable {
    fn record_end(&mut self, slot: HeldSlot, has_expired: bool) {
        if slot.purpose == SlotPurpose::Cycle {
            self.expired_share += CYCLE_WEIGHT * (f64::from(has_expired) - self.expired_share);
        }
    }
}

impl SiteSlots {
    /// Whether the next cycle is to hold a slot. Long training would leave the node idle.
    pub fn should_hold_cycle(&self) -> bool {
        let mut table = self.0.lock();
        table.cycle_count += 1;
        table.expired_share < 0.5 || table.cycle_count.is_multiple_of(CYCLE_SAMPLE_INTERVAL)
    }

    pub fn hold_slot(&self, site: SiteId, slot: TransferSlot, purpose: SlotPurpose) {
        let (table, expires_at) = (self.0.clone(), Instant::now() + MAX_HOLD_TIME);
        table.lock().slots.insert(site.clone(), HeldSlot { _slot: slot, purpose, expires_at });
        tokio::spawn(async move {
            tokio::time::sleep_until(expires_at).await;
            let mut table = table.lock();
            if let Entry::Occupied(entry) = table.slots.entry(site)
                && entry.get().expires_at == expires_at
            {
                let slot = entry.remove();
                table.record_end(slot, true);
            }
        });
    }

    pub fn has_slot(&self, site: &SiteId) -> bool {
        self.0.lock().slots.contains_key(site)
    }

    pub fn release_slot(&self, site: &SiteId) {
        let mut table = self.0.lock();
        if let Some(slot) = table.slots.remove(site) {
            table.record_end(slot, false);
        }
    }
}
