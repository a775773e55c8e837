//! Measures the straggler policy on one run of 120 sites, without faults.

use std::rc::Rc;

use futures::executor::LocalPool;
use pessimist_ledger::{Command, Queries, RoundTiming, StoreResult};

use crate::driver::elect_leaders;
use crate::site::{Site, SiteSpeed};
use crate::world::{World, create_spec};

const SITE_COUNT: usize = 120;
const ROUND_COUNT: u32 = 40;
const FASTEST_TRAINING_MS: f64 = 2000.0;
/// The ratio of the slowest site's training time to `FASTEST_TRAINING_MS`.
const SPEED_SPREAD: f64 = 20.0;
/// An upload of 1 MB, which is the limit for default networks, and a model of 100 kB.
const UPLOAD_MEGABITS: f64 = 8.0;
const DOWNLOAD_MEGABITS: f64 = 0.8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Speeds are log-uniform over a factor of 20, and links over 1 to 100 Mbit/s.
    Spread,
    /// As `spread`, but training times are uniform, so that most sites are slow.
    MostlySlow,
    /// Three sites are 5 to 20 times slower than the rest, on links of 1 to 100 Mbit/s.
    FewSlow,
    /// As `spread`, and one site hangs in round 5 while its heartbeats continue.
    HungSite,
    /// As `alike`, and one site hangs in its first cycle while its heartbeats continue.
    HungFirstCycle,
    /// As `hung-first-cycle`, but the hang uses CPU time.
    BusyFirstCycle,
    /// Uploads of 10 MB after 15 s of training, on links of 10 or 20 Mbit/s.
    Wide,
    /// As `wide`, with six sites on 1 Mbit/s.
    WideSlowLinks,
    /// Equal sites, each with its own core.
    Alike,
    /// Equal sites that share 32 cores.
    Shared32,
    /// Equal sites that share 2 cores.
    Shared2,
}

#[derive(Debug, Clone, Copy)]
pub struct Measurement {
    pub run_seconds: f64,
    pub median_round_seconds: f64,
    /// A round's duration, merge included, over the longer of its quorum's time and half the slowest cycle.
    pub mean_ratio: f64,
    pub max_ratio: f64,
    /// The number of rounds whose ratio exceeds 1.25.
    pub long_round_count: u32,
    /// The longest time from a quorum to its seal.
    pub max_wait_seconds: f64,
    /// The share of rounds that merged a site, for the site with the fewest and on average. A hung site is left out.
    pub min_merged_share: f64,
    pub mean_merged_share: f64,
    /// The mean share of the step budget in a site's merged uploads, for the site that was cut short most.
    pub min_effort: f64,
    /// The share of the training time whose result was not merged.
    pub wasted_share: f64,
    pub published_count: u32,
    pub refused_count: u32,
}

fn draw_speed(world: &World, scenario: Scenario, index: usize) -> SiteSpeed {
    let draw_log_uniform = |maximum: f64| maximum.powf(world.draw_real(0.0..=1.0));
    let upload_megabits =
        if matches!(scenario, Scenario::Wide | Scenario::WideSlowLinks) { 80.0 } else { UPLOAD_MEGABITS };
    let (slowdown, megabits_per_second) = match (scenario, index) {
        (Scenario::WideSlowLinks, 0..6) => (7.5, 1.0),
        (Scenario::Wide | Scenario::WideSlowLinks, _) => (7.5, [10.0, 20.0][index % 2]),
        (Scenario::Alike | Scenario::Shared32 | Scenario::Shared2, _) => (1.0, 1000.0),
        (Scenario::HungFirstCycle | Scenario::BusyFirstCycle, _) => (1.0, 1000.0),
        (Scenario::FewSlow, 0..3) => (world.draw_real(5.0..=SPEED_SPREAD), draw_log_uniform(100.0)),
        (_, 0) => (SPEED_SPREAD, 1.0),
        (Scenario::FewSlow, _) | (_, 1) => (1.0, 100.0),
        (Scenario::MostlySlow, _) => (world.draw_real(1.0..=SPEED_SPREAD), draw_log_uniform(100.0)),
        (Scenario::Spread | Scenario::HungSite, _) => (draw_log_uniform(SPEED_SPREAD), draw_log_uniform(100.0)),
    };
    let [download_ms, upload_ms] =
        [DOWNLOAD_MEGABITS, upload_megabits].map(|megabits| (1000.0 * megabits / megabits_per_second) as u64);
    let training_ms = (FASTEST_TRAINING_MS * slowdown) as u64;
    SiteSpeed { download_ms, preparation_ms: 3 * training_ms, training_ms, upload_ms }
}

/// Registers `sites`, and lets their agents connect.
pub(crate) fn start_cluster(world: &Rc<World>, pool: &mut LocalPool, sites: &[Rc<Site>]) {
    world.scheduler.spawn_task(elect_leaders(world.clone())).forget();
    world.scheduler.run_step(pool);
    let membership = world.cluster.borrow().create_membership();
    let registry = Command::RegisterSites { sites: sites.iter().map(|site| site.id.clone()).collect() };
    for command in [membership, registry] {
        world.commit_command(&command).expect("the first leader is elected at once");
    }
    while world.scheduler.get_now_ms() < 5000 {
        world.scheduler.run_step(pool);
    }
}

pub fn measure_run(scenario: Scenario, seed: u64, timing: RoundTiming) -> StoreResult<Measurement> {
    measure_run_within(scenario, seed, timing, None)
}

/// Like [`measure_run`], with a finish-by time `duration_ms` after the start.
pub fn measure_run_within(
    scenario: Scenario,
    seed: u64,
    timing: RoundTiming,
    duration_ms: Option<u64>,
) -> StoreResult<Measurement> {
    let mut pool = LocalPool::new();
    let mut world = World::new(&pool, seed, 3);
    world.shared_core_count = match scenario {
        Scenario::Shared32 => Some(32),
        Scenario::Shared2 => Some(2),
        _ => None,
    };
    let world = Rc::new(world);
    let mut sites: Vec<_> =
        (0..SITE_COUNT).map(|index| Site::new(index, draw_speed(&world, scenario, index))).collect();
    sites.iter().for_each(|site| site.start_agent(&world).forget());
    start_cluster(&world, &mut pool, &sites);
    let mut start = world.create_start_command(create_spec("task", ROUND_COUNT, timing));
    if let Command::StartRun { finish_by_ms, now_ms, .. } = &mut start {
        *finish_by_ms = duration_ms.map(|duration_ms| *now_ms + duration_ms);
    }
    world.commit_command(&start);
    let hung_site = matches!(scenario, Scenario::HungSite | Scenario::HungFirstCycle | Scenario::BusyFirstCycle)
        .then(|| sites.remove(1));
    hung_site.iter().for_each(|site| site.is_hang_busy.set(scenario == Scenario::BusyFirstCycle));
    let hang_round = if scenario == Scenario::HungSite { 5 } else { 0 };
    loop {
        let state = world.cluster.borrow().ledger.get_state()?;
        if state.active_run.is_none() {
            return summarize_run(&world, &sites);
        }
        hung_site.iter().for_each(|site| site.is_hung.set(state.last_round >= hang_round));
        world.scheduler.run_step(&mut pool);
    }
}

fn summarize_run(world: &World, sites: &[Rc<Site>]) -> StoreResult<Measurement> {
    let ledger = &world.cluster.borrow().ledger;
    let run = ledger.get_run(1)?.expect("the run was started");
    let (mut ratios, mut max_wait_ms) = (Vec::new(), 0);
    let mut durations_ms = Vec::new();
    for round in ledger.list_rounds(0, usize::MAX)? {
        let Some(((quorum_at_ms, sealed_at_ms), closed_at_ms)) =
            round.quorum_at_ms.zip(round.sealed_at_ms).zip(round.closed_at_ms)
        else {
            continue;
        };
        let slowest_cycle_ms = sites.iter().map(|site| site.compute_cycle_ms(round.opened_at_ms)).max().unwrap_or(0);
        let target_ms = (quorum_at_ms - round.opened_at_ms).max(slowest_cycle_ms / 2);
        durations_ms.push(closed_at_ms - round.opened_at_ms);
        ratios.push((closed_at_ms - round.opened_at_ms) as f64 / target_ms as f64);
        max_wait_ms = max_wait_ms.max(sealed_at_ms - quorum_at_ms);
    }
    let (mut shares, mut total_ms, mut wasted_ms, mut min_effort) = (Vec::new(), 0, 0, 1.0_f64);
    for site in sites {
        let (mut merged_count, mut merged_ms) = (0, 0);
        for (&round, &trained_ms) in site.training_ms.borrow().iter() {
            total_ms += trained_ms;
            if ledger.get_upload(&site.id, round)?.is_some_and(|upload| upload.version.is_some()) {
                (merged_count, merged_ms) = (merged_count + 1, merged_ms + trained_ms);
            } else {
                wasted_ms += trained_ms;
            }
        }
        shares.push(merged_count as f64 / f64::from(ROUND_COUNT));
        min_effort = min_effort.min(merged_ms as f64 / (merged_count.max(1) * site.speed.training_ms) as f64);
    }
    let compute_mean = |values: &[f64]| values.iter().sum::<f64>() / values.len() as f64;
    durations_ms.sort_unstable();
    Ok(Measurement {
        median_round_seconds: durations_ms[durations_ms.len() / 2] as f64 / 1000.0,
        run_seconds: (run.finished_at_ms.expect("the run has finished") - run.started_at_ms) as f64 / 1000.0,
        mean_ratio: compute_mean(&ratios),
        max_ratio: ratios.iter().copied().fold(0.0, f64::max),
        long_round_count: ratios.iter().filter(|&&ratio| ratio > 1.25).count() as u32,
        max_wait_seconds: max_wait_ms as f64 / 1000.0,
        min_merged_share: shares.iter().copied().fold(1.0, f64::min),
        mean_merged_share: compute_mean(&shares),
        min_effort,
        wasted_share: wasted_ms as f64 / total_ms as f64,
        published_count: run.published_count,
        refused_count: run.refused_count,
    })
}
