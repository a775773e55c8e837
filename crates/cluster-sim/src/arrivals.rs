//! Measures which share of a large fleet each version merges, when its uploads queue for the cluster's capacity.

use std::cell::Cell;
use std::rc::Rc;

use futures::executor::LocalPool;
use pessimist_ledger::{Queries, RoundTiming, StoreResult};

use crate::site::{Site, SiteSpeed};
use crate::stragglers::start_cluster;
use crate::world::{World, create_spec};

const REPLICA_COUNT: usize = 3;
/// The round in which the sites of `Shape::LostSites` stop.
const LOSS_ROUND: u64 = 5;

/// Every shape varies `Fast`, in which the replicas need 2 s for one upload of each site.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    Fast,
    /// The replicas need 12 s, and downloads take up to 4 s.
    Saturated,
    /// One replica needs 2.5 times as long as the others.
    SlowReplica,
    /// All replicas pause for up to 4 s, about once in five rounds.
    Stalls,
    /// Downloads take log-uniform times of up to 8 s.
    Spread,
    /// Of 1,000 sites, 10 have links that add up to 15 s.
    FewSlow,
    /// A tenth of the sites have such links.
    ManySlow,
    /// A third of the sites stop in one round.
    LostSites,
    /// A tenth of the sites send heartbeats, and never finish any work.
    IdleSites,
    /// A round takes about 0.7 s.
    ShortRounds,
    /// As `short-rounds`, and one site's link needs 3 to 15 s for a cycle and delays its heartbeats.
    OneSlowLink,
    /// Three sites have such links.
    ThreeSlowLinks,
}

impl Shape {
    fn has_short_rounds(self) -> bool {
        matches!(self, Self::ShortRounds | Self::OneSlowLink | Self::ThreeSlowLinks)
    }

    fn count_slow_links(self) -> usize {
        match self {
            Self::OneSlowLink => 1,
            Self::ThreeSlowLinks => 3,
            _ => 0,
        }
    }
}

/// The uploads that wait for one replica.
pub struct UploadQueue {
    service_us: u64,
    free_at_us: Cell<u64>,
}

impl UploadQueue {
    pub async fn wait_for_service(&self, world: &World) {
        let now_ms = world.scheduler.get_now_ms();
        self.free_at_us.update(|free_at_us| free_at_us.max(1000 * now_ms) + self.service_us);
        world.scheduler.sleep_for(self.free_at_us.get() / 1000 - now_ms).await;
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Coverage {
    pub run_seconds: f64,
    /// The share of the working sites in the version with the fewest, and on average.
    pub min_share: f64,
    pub mean_share: f64,
    /// The number of working sites that no version has merged.
    pub unmerged_count: usize,
    pub published_count: u32,
}

fn draw_speed(world: &World, shape: Shape, index: usize) -> SiteSpeed {
    let is_link_slow = index < shape.count_slow_links();
    let download_ms = match shape {
        _ if is_link_slow => world.draw_number(1000..=5000),
        _ if shape.has_short_rounds() => world.draw_number(50..=200),
        Shape::Saturated => world.draw_number(200..=4000),
        Shape::Spread => (200.0 * 40_f64.powf(world.draw_real(0.0..=1.0))) as u64,
        _ => world.draw_number(100..=1200),
    };
    let is_slow =
        shape == Shape::FewSlow && index.is_multiple_of(100) || shape == Shape::ManySlow && index.is_multiple_of(10);
    let upload_ms = match is_slow {
        true => world.draw_number(5000..=15_000),
        false if is_link_slow => 2 * download_ms,
        false => 50,
    };
    SiteSpeed { download_ms, preparation_ms: world.draw_number(1300..=3700), training_ms: 200, upload_ms }
}

async fn stall_queues(world: Rc<World>, queues: Vec<Rc<UploadQueue>>) {
    loop {
        world.scheduler.sleep_for(world.draw_number(5000..=25_000)).await;
        let end_us = 1000 * (world.scheduler.get_now_ms() + world.draw_number(500..=4000));
        queues.iter().for_each(|queue| queue.free_at_us.update(|free_at_us| free_at_us.max(end_us)));
    }
}

pub fn measure_coverage(shape: Shape, site_count: usize, round_count: u32, seed: u64) -> StoreResult<Coverage> {
    let mut pool = LocalPool::new();
    let world = Rc::new(World::new(&pool, seed, REPLICA_COUNT));
    let create_queue = |replica| {
        let fleet_ms = match shape {
            Shape::Saturated => 12_000,
            Shape::SlowReplica if replica == 0 => 5000,
            _ if shape.has_short_rounds() => 300,
            _ => 2000,
        };
        let service_us = (1000 * fleet_ms * REPLICA_COUNT / site_count) as u64;
        Rc::new(UploadQueue { service_us, free_at_us: Cell::new(0) })
    };
    let queues: Vec<_> = (0..REPLICA_COUNT).map(create_queue).collect();
    let mut sites: Vec<_> = (0..site_count).map(|index| Site::new(index, draw_speed(&world, shape, index))).collect();
    sites.iter().zip(queues.iter().cycle()).for_each(|(site, queue)| _ = site.queue.set(queue.clone()));
    sites[..shape.count_slow_links()].iter().for_each(|site| site.link_delay_ms.set(world.draw_number(1000..=3000)));
    let mut agents: Vec<_> = sites.iter().map(|site| site.start_agent(&world)).collect();
    start_cluster(&world, &mut pool, &sites);
    if shape == Shape::Stalls {
        world.scheduler.spawn_task(stall_queues(world.clone(), queues)).forget();
    }
    if shape == Shape::IdleSites {
        sites.drain(..site_count / 10).for_each(|site| site.is_hung.set(true));
    }
    world.commit_command(&world.create_start_command(create_spec("task", round_count, RoundTiming::default())));
    let count_live_sites =
        |round| if shape == Shape::LostSites && round >= LOSS_ROUND { sites.len() * 2 / 3 } else { sites.len() };
    loop {
        let state = world.cluster.borrow().ledger.get_state()?;
        if state.active_run.is_none() {
            break;
        }
        if shape == Shape::LostSites {
            agents.truncate(count_live_sites(state.last_round));
        }
        world.scheduler.run_step(&mut pool);
    }

    let ledger = &world.cluster.borrow().ledger;
    let run = ledger.get_run(1)?.expect("the run was started");
    let rounds = ledger.list_rounds(0, usize::MAX)?;
    let shares = rounds.iter().map(|round| f64::from(round.reported_count) / count_live_sites(round.round) as f64);
    let mut unmerged_count = 0;
    for site in &sites {
        unmerged_count += usize::from(ledger.get_site(&site.id)?.is_some_and(|site| site.statistics.merged_count == 0));
    }
    Ok(Coverage {
        run_seconds: (run.finished_at_ms.expect("the run has finished") - run.started_at_ms) as f64 / 1000.0,
        min_share: shares.clone().fold(1.0, f64::min),
        mean_share: shares.sum::<f64>() / rounds.len() as f64,
        unmerged_count,
        published_count: run.published_count,
    })
}
