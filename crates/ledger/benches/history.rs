//! Times the state machine on an in-memory store, over a year of history and with 1,000 sites.

#[expect(dead_code, reason = "the benchmark needs only part of the tests' harness")]
#[path = "../tests/ledger/harness.rs"]
mod harness;

use std::time::Instant;

use harness::Harness;
use pessimist_ledger::{Order, ReadStore, export_ledger};

const PART_COUNT: usize = 3;

fn main() {
    for (site_count, round_count) in [(120, 15_000), (1000, 600)] {
        println!("{site_count} sites, {round_count} rounds");
        let mut ledger = Harness::with_sites(site_count);
        ledger.start_run("task", u32::MAX);
        ledger.open_round();
        for part in 1..=PART_COUNT {
            let start = Instant::now();
            (0..round_count / PART_COUNT).for_each(|_| ledger.complete_round(0..site_count, 100.0));
            let upload_us = start.elapsed().as_secs_f64() * 1e6 / (site_count * round_count / PART_COUNT) as f64;
            println!("  part {part} of {PART_COUNT}: {upload_us:.1} us to record, seal and merge an upload");
        }
        let start = Instant::now();
        export_ledger(&ledger.store, std::io::sink()).unwrap();
        println!("  export: {:.1} s", start.elapsed().as_secs_f64());
        let entries = ledger.store.scan_range(&[], &[u8::MAX], Order::Ascending, usize::MAX).unwrap();
        println!(
            "  size: {} MB",
            entries.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>() / 1_000_000
        );
    }
}
