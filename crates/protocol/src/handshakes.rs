//! Chooses which connection a listener closes when too many have not authenticated.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use tokio::task::AbortHandle;
use tokio::time::Instant;

/// A younger handshake is not closed for one from its own address, since a whole fleet can share an address.
const MIN_REPLACED_AGE: Duration = Duration::from_secs(5);

/// The oldest is first.
#[derive(Default)]
pub struct PendingHandshakes(VecDeque<(IpAddr, Instant, AbortHandle)>);

impl PendingHandshakes {
    pub fn add_handshake(&mut self, address: IpAddr, task: AbortHandle) {
        while self.0.pop_front_if(|(.., task)| task.is_finished()).is_some() {}
        self.0.push_back((address, Instant::now(), task));
    }

    /// Aborts the oldest handshake of the address with the most. Returns false if the new connection from `address`
    /// must be closed instead.
    pub fn evict_handshake(&mut self, address: IpAddr) -> bool {
        self.0.retain(|(.., task)| !task.is_finished());
        let mut counts = HashMap::<IpAddr, usize>::new();
        self.0.iter().for_each(|(address, ..)| *counts.entry(*address).or_default() += 1);
        let max_count = counts.values().max();
        let Some(index) = self.0.iter().position(|(other, ..)| counts.get(other) == max_count) else { return true };
        if counts.get(&address) == max_count && self.0[index].1.elapsed() < MIN_REPLACED_AGE {
            return false;
        }
        self.0.remove(index).inspect(|(.., task)| task.abort());
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn address_with_the_most_handshakes_loses_its_oldest_and_displaces_no_other() {
        let [site, flood, newcomer] = [1, 2, 3].map(|host| IpAddr::from([192, 0, 2, host]));
        let mut handshakes = PendingHandshakes::default();
        let tasks = [site, flood, flood, flood].map(|address| {
            let task = tokio::spawn(std::future::pending::<()>());
            handshakes.add_handshake(address, task.abort_handle());
            task
        });
        assert_eq!([flood, newcomer].map(|address| handshakes.evict_handshake(address)), [false, true]);
        tokio::time::sleep(MIN_REPLACED_AGE).await;
        assert!(handshakes.evict_handshake(flood));
        tokio::time::sleep(MIN_REPLACED_AGE).await;
        assert_eq!(tasks.map(|task| task.is_finished()), [false, true, true, false]);
    }
}
