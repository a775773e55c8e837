//! A merge of two sites clears no policy, so a run's last round waits for a third.

use std::time::Duration;

use pessimist_ledger::RoundTiming;
use pessimist_protocol::wire::RunParameters;

use crate::harness::Cluster;

#[tokio::test]
async fn only_the_last_round_waits_for_a_third_site_that_has_taken_part() {
    let cluster = Cluster::start_with(1, 0, 3, |_| {}).await;
    let timing = RoundTiming { liveness_timeout_ms: 120_000, ..RoundTiming::default() };
    let parameters = RunParameters { timing, ..Cluster::create_run_parameters(3) };
    cluster.administrator.start_run(parameters, None).await.unwrap();
    for (number, site_indices) in [(1, [0, 1]), (2, [0, 2])] {
        let round = cluster.wait_until_opened(number).await;
        for site_index in site_indices {
            cluster.send_upload(site_index, &round).await;
        }
        assert_eq!(cluster.wait_until_closed(number).await.reported_count, 2);
    }
    let round = cluster.wait_until_opened(3).await;
    for site_index in [0, 1] {
        cluster.send_upload(site_index, &round).await;
    }
    // The third site is later than the default minimum grace of 30 ms.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.send_upload(2, &round).await;
    assert_eq!(cluster.wait_until_closed(3).await.reported_count, 3);
}
