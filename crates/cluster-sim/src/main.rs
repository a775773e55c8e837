//! Runs the simulations and the model checker beyond the sizes that the tests use.
//!
//! `cargo run -p pessimist-cluster-sim -- ARGUMENTS` checks the promises of `docs/guarantees.md` with these arguments:
//!
//! ```text
//! faults --first-seed 300 --seeds 3000
//! stragglers --first-seed 300 --seeds 10
//! arrivals --first-seed 300 --seeds 4 --sites 15000
//! recovery --replicas 3 --campaigns 2 --entries 2 --crashes --liveness
//! membership a ab abc acd --elections 1
//! archive --entries 2 --branches 3
//! chain --versions 1 --recoveries 2 --lying-site
//! chain --versions 1 --recoveries 2 --enrolled 2 --roster-changes 1
//! ```

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitCode;

use clap::{Args, Parser, Subcommand, ValueEnum};
use pessimist_cluster_sim::PlantedBug;
use pessimist_cluster_sim::arrivals::{Shape, measure_coverage};
use pessimist_cluster_sim::faults::{simulate_faults, simulate_storage_faults};
use pessimist_cluster_sim::recovery::archive::ArchiveModel;
use pessimist_cluster_sim::recovery::chain::ChainModel;
use pessimist_cluster_sim::recovery::membership::MembershipModel;
use pessimist_cluster_sim::recovery::{RecoveryModel, Verdict, check_model};
use pessimist_cluster_sim::stragglers::{Measurement, Scenario, measure_run};
use pessimist_ledger::RoundTiming;
use rayon::prelude::*;

/// Set RAYON_NUM_THREADS to limit the number of threads.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Check the promises under faults. The same seed always gives the same result.
    Faults {
        #[command(flatten)]
        seeds: Seeds,
        #[arg(long = "bug")]
        planted_bug: Option<PlantedBug>,
        /// Run the replicas' real storage, with torn and lost writes. It is off by default, since it is far slower.
        #[arg(long)]
        storage: bool,
    },
    /// Measure the straggler policy, and print the worst value over the seeds.
    Stragglers {
        #[command(flatten)]
        seeds: Seeds,
        #[arg(long, default_value_t = RoundTiming::default().grace_percent)]
        grace_percent: u32,
    },
    /// Measure which share of a large fleet each version merges, and print the worst value over the seeds.
    Arrivals {
        #[command(flatten)]
        seeds: Seeds,
        #[arg(long = "sites", default_value_t = 1500)]
        site_count: usize,
    },
    /// Model-check restart recovery.
    Recovery(RecoveryModel),
    /// Model-check membership changes with old disks.
    Membership(MembershipModel),
    /// Model-check rebuilds from the archive, and its suspension.
    Archive(ArchiveModel),
    /// Model-check `pessimist recover`.
    Chain(ChainModel),
}

#[derive(Args)]
struct Seeds {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long = "seeds", default_value_t = 1)]
    seed_count: u64,
}

impl Seeds {
    fn to_range(&self) -> Range<u64> {
        self.first_seed..self.first_seed.saturating_add(self.seed_count)
    }
}

fn main() -> ExitCode {
    let has_passed = match Arguments::parse().command {
        Command::Faults { seeds, planted_bug, storage } => check_faults(seeds.to_range(), planted_bug, storage),
        Command::Stragglers { seeds, grace_percent } => {
            print_straggler_table(seeds.to_range(), RoundTiming { grace_percent, ..RoundTiming::default() });
            true
        }
        Command::Arrivals { seeds, site_count } => {
            print_arrival_table(seeds.to_range(), site_count);
            true
        }
        Command::Recovery(model) => print_verdict(check_model(model, rayon::current_num_threads())),
        Command::Chain(model) => print_verdict(check_model(model, rayon::current_num_threads())),
        Command::Archive(model) => print_verdict(check_model(model, rayon::current_num_threads())),
        Command::Membership(model) => print_verdict(check_model(model, rayon::current_num_threads())),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn check_faults(seeds: Range<u64>, planted_bug: Option<PlantedBug>, has_storage: bool) -> bool {
    let simulate_seed = if has_storage { simulate_storage_faults } else { simulate_faults };
    let results: Vec<_> = seeds.into_par_iter().map(|seed| (seed, simulate_seed(seed, planted_bug))).collect();
    let (mut totals, mut failure_count) = (BTreeMap::<&str, u64>::new(), 0);
    for (seed, result) in &results {
        match result {
            Ok(coverage) => coverage.counts.iter().for_each(|(name, count)| *totals.entry(name).or_default() += count),
            Err(violation) => {
                println!("seed {seed} violates {:?}: {}", violation.promise, violation.detail);
                failure_count += 1;
            }
        }
    }
    totals.iter().for_each(|(name, count)| println!("{count:>10}  {name}"));
    println!("{failure_count} of {} seeds failed", results.len());
    failure_count == 0
}

fn print_straggler_table(seeds: Range<u64>, timing: RoundTiming) {
    println!(
        "scenario       night_s  median_s  mean_ratio  max_ratio  long  max_wait_s  min_merged  mean_merged  min_effort  wasted  refused"
    );
    for &scenario in Scenario::value_variants() {
        let measure_seed = |seed| measure_run(scenario, seed, timing).expect("the ledger is consistent");
        let measurements: Vec<_> = seeds.clone().into_par_iter().map(measure_seed).collect();
        let find_max = |get_value: fn(&Measurement) -> f64| measurements.iter().map(get_value).fold(f64::MIN, f64::max);
        println!(
            "{:<13} {:>8.0} {:>9.1} {:>11.3} {:>10.3} {:>5} {:>11.1} {:>11.3} {:>12.3} {:>11.3} {:>7.3} {:>8}",
            format!("{scenario:?}"),
            find_max(|measurement| measurement.run_seconds),
            find_max(|measurement| measurement.median_round_seconds),
            find_max(|measurement| measurement.mean_ratio),
            find_max(|measurement| measurement.max_ratio),
            find_max(|measurement| measurement.long_round_count.into()),
            find_max(|measurement| measurement.max_wait_seconds),
            -find_max(|measurement| -measurement.min_merged_share),
            -find_max(|measurement| -measurement.mean_merged_share),
            -find_max(|measurement| -measurement.min_effort),
            find_max(|measurement| measurement.wasted_share),
            find_max(|measurement| measurement.refused_count.into()),
        );
    }
}

fn print_arrival_table(seeds: Range<u64>, site_count: usize) {
    println!("shape           night_s  min_share  mean_share  unmerged");
    for &shape in Shape::value_variants() {
        let measure_seed = |seed| measure_coverage(shape, site_count, 30, seed).expect("the ledger is consistent");
        let results: Vec<_> = seeds.clone().into_par_iter().map(measure_seed).collect();
        println!(
            "{:<14} {:>8.0} {:>10.3} {:>11.3} {:>9}",
            format!("{shape:?}"),
            results.iter().map(|result| result.run_seconds).fold(0.0, f64::max),
            results.iter().map(|result| result.min_share).fold(1.0, f64::min),
            results.iter().map(|result| result.mean_share).fold(1.0, f64::min),
            results.iter().map(|result| result.unmerged_count).max().unwrap_or(0),
        );
    }
}

fn print_verdict(verdict: Verdict) -> bool {
    println!("{} states", verdict.state_count);
    let Some((property, steps)) = verdict.violation else { return true };
    println!("violated after {} steps: {property}", steps.len());
    steps.iter().for_each(|step| println!("  {step}"));
    false
}
