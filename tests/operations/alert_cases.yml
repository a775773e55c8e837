# Unit tests for `promtool test rules`. Each case has a series that must fire its alert and one that must not.
rule_files: [../../deploy/alerts.yml]
tests:
  - name: runs
    interval: 1m
    input_series:
      - { series: 'pessimist_run_success_timestamp_seconds{instance="a"}', values: 3600x2000 }
      - { series: 'pessimist_run_success_timestamp_seconds{instance="b"}', values: 0x2000 }
      - { series: pessimist_schedule_set_timestamp_seconds, values: 0x2000 }
      - { series: pessimist_run_failed, values: 0x9 1x9 0x1980 }
      - { series: pessimist_run_refused_rounds, values: 4x29 12x9 0x1960 }
      - { series: pessimist_run_published_rounds, values: 28x2000 }
    promql_expr_test:
      - { expr: &firing 'count by (alertname, instance, site) (ALERTS{alertstate="firing"})', eval_time: 9m }
      - { expr: *firing, eval_time: 15m, exp_samples: [{ labels: '{alertname="PessimistRunFailed"}', value: 1 }] }
      - { expr: *firing, eval_time: 38m, exp_samples: [{ labels: '{alertname="PessimistRefusedRounds"}', value: 1 }] }
      - { expr: *firing, eval_time: 30h30m }
      - { expr: *firing, eval_time: 31h30m, exp_samples: [{ labels: '{alertname="PessimistMissedNight"}', value: 1 }] }

  - name: sites
    interval: 1m
    input_series:
      - { series: 'pessimist_site_last_contact_timestamp_seconds{instance="a", site="healthy"}', values: 0+60x90 }
      - { series: 'pessimist_site_last_contact_timestamp_seconds{instance="b", site="healthy"}', values: 0x90 }
      - { series: 'pessimist_site_last_contact_timestamp_seconds{instance="a", site="faulty"}', values: 0x90 }
      - { series: 'pessimist_site_problem{site="healthy"}', values: 0x90 }
      - { series: 'pessimist_site_problem{site="faulty"}', values: 1x90 }
      - { series: 'pessimist_site_certificate_expiry_timestamp_seconds{site="healthy"}', values: 2700000x90 }
      - { series: 'pessimist_site_certificate_expiry_timestamp_seconds{site="faulty"}', values: 2500000x90 }
    promql_expr_test:
      - expr: *firing
        eval_time: 80m
        exp_samples:
          - { labels: '{alertname="PessimistSilentSite", site="faulty"}', value: 1 }
          - { labels: '{alertname="PessimistSiteCannotTrain", site="faulty"}', value: 1 }
          - { labels: '{alertname="PessimistSiteCertificateExpiring", site="faulty"}', value: 1 }

  - name: nodes
    interval: 1m
    input_series:
      - { series: 'up{job="pessimist", instance="healthy"}', values: 1x30 }
      - { series: 'up{job="pessimist", instance="down"}', values: 0x30 }
      - { series: 'pessimist_node_ready{instance="healthy"}', values: 1x30 }
      - { series: 'pessimist_node_ready{instance="faulty"}', values: 0x30 }
      - { series: 'pessimist_raft_applied_index{instance="leader"}', values: 100+10x30 }
      - { series: 'pessimist_raft_applied_index{instance="healthy"}', values: 90+10x30 }
      - { series: 'pessimist_raft_applied_index{instance="faulty"}', values: 100x30 }
      - { series: 'pessimist_disk_free_bytes{instance="healthy"}', values: 11000000000x30 }
      - { series: 'pessimist_disk_free_bytes{instance="faulty"}', values: 9000000000x30 }
      - { series: 'pessimist_certificate_expiry_timestamp_seconds{instance="healthy"}', values: 2700000x30 }
      - { series: 'pessimist_certificate_expiry_timestamp_seconds{instance="faulty"}', values: 2500000x30 }
      - { series: 'pessimist_corrupt_blobs_total{instance="healthy"}', values: 0x30 }
      - { series: 'pessimist_corrupt_blobs_total{instance="corrupt"}', values: 0x9 1x20 }
      - { series: 'pessimist_disk_errors_total{instance="healthy"}', values: 0x30 }
      - { series: 'pessimist_disk_errors_total{instance="failing"}', values: 0x9 1x20 }
      - { series: 'pessimist_missing_version_blobs{instance="healthy"}', values: 0x30 }
      - { series: 'pessimist_missing_version_blobs{instance="faulty"}', values: 1x30 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="PessimistNodeDown", instance="down"}', value: 1 }
          - { labels: '{alertname="PessimistNodeDown", instance="faulty"}', value: 1 }
          - { labels: '{alertname="PessimistLaggingReplica", instance="faulty"}', value: 1 }
          - { labels: '{alertname="PessimistLowDisk", instance="faulty"}', value: 1 }
          - { labels: '{alertname="PessimistNodeCertificateExpiring", instance="faulty"}', value: 1 }
          - { labels: '{alertname="PessimistDamagedBlobs", instance="corrupt"}', value: 1 }
          - { labels: '{alertname="PessimistDamagedBlobs", instance="faulty"}', value: 1 }
          - { labels: '{alertname="PessimistDamagedBlobs", instance="failing"}', value: 1 }

  - name: problems
    interval: 1m
    input_series:
      - { series: 'up{job="pessimist", instance="b"}', values: 1x4 0x4 }
      - { series: 'pessimist_node_problem{instance="a", kind="unreachable_peers"}', values: 1x9 }
      - { series: 'pessimist_node_problem{instance="a", kind="not_joined"}', values: 1x9 }
      - { series: 'pessimist_node_problem{instance="a", kind="disk_full"}', values: 0x2 1 0x5 }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="PessimistNodeProblem", instance="a"}', value: 1 }
          - { labels: '{alertname="PessimistPartition", instance="a"}', value: 1 }
      - { expr: *firing, eval_time: 7m }
