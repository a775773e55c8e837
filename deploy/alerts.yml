# Example Prometheus alerts. docs/monitoring.md gives the scrape configuration that they assume.
# Every node reports the ledger's values, so those alerts aggregate over the nodes and fire once.
groups:
  - name: pessimist-runs
    rules:
      - alert: PessimistMissedNight
        expr: >
          time() - max by (task) (pessimist_run_success_timestamp_seconds) > 30 * 3600
          and time() - max by (task) (pessimist_schedule_set_timestamp_seconds) > 30 * 3600
        annotations:
          summary: No scheduled run has finished with a new version for 30 hours.
          action: Run `pessimist status` and `pessimist runs list`.
      - alert: PessimistRunFailed
        expr: max by (task) (pessimist_run_failed) == 1
        for: 1m
        annotations:
          summary: The last run failed, or ended without a usable policy.
          action: The run's detail in `pessimist runs list` names the cause.
      - alert: PessimistRefusedRounds
        expr: >
          max by (task) (pessimist_run_refused_rounds) >= 4
          and max by (task) (pessimist_run_refused_rounds / (pessimist_run_refused_rounds + pessimist_run_published_rounds)) > 0.25
        for: 5m
        annotations:
          summary: The last run refused {{ $value }} rounds, more than a quarter.
          action: Each round's reason tells a missing quorum from a failed or low reference check.

  - name: pessimist-sites
    rules:
      - alert: PessimistSilentSite
        expr: time() - max by (site) (pessimist_site_last_contact_timestamp_seconds) > 3600
        for: 10m
        annotations:
          summary: Site {{ $labels.site }} has not made contact for an hour.
          action: Ask the plant whether the agent runs and can reach the replicas.
      - alert: PessimistSiteCannotTrain
        expr: max by (site) (pessimist_site_problem) == 1
        for: 10m
        annotations:
          summary: Site {{ $labels.site }} reports that it cannot train.
          action: Run `pessimist sites list` to see its message.
      - alert: PessimistSiteCertificateExpiring
        expr: max by (site) (pessimist_site_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        annotations:
          summary: The certificate of site {{ $labels.site }} expires within 30 days.
          action: A running agent renews it. After the expiry, the site needs a new token.

  - name: pessimist-nodes
    rules:
      - alert: PessimistNodeDown
        expr: up{job="pessimist"} == 0 or pessimist_node_ready == 0
        for: 5m
        annotations:
          summary: Node {{ $labels.instance }} is down or cannot serve.
          action: Run `pessimist nodes list`, which says whom a recovering node waits for.
      - alert: PessimistNodeProblem
        # The node itself waits a few seconds before it reports these, so the alert does not.
        expr: pessimist_node_problem{kind!~"not_joined|unreachable_peers"} == 1
        annotations:
          summary: Node {{ $labels.instance }} reports {{ $labels.kind }}.
          action: Run `pessimist nodes list`, which names the cause and the remedy.
      - alert: PessimistPartition
        expr: pessimist_node_problem{kind="unreachable_peers"} == 1 and on () min(up{job="pessimist"}) == 1
        for: 4s
        annotations:
          summary: Node {{ $labels.instance }} cannot reach another node, although all of them run.
          action: Run `pessimist nodes list`, which names the peer and the port, and check the firewall.
      - alert: PessimistLaggingReplica
        # A count of entries would depend on the fleet's size: a night of 12 sites has fewer than 1,000.
        expr: pessimist_raft_applied_index < scalar(max(pessimist_raft_applied_index offset 5m))
        for: 5m
        annotations:
          summary: Node {{ $labels.instance }} lacks ledger entries that another node applied 5 minutes ago.
          action: Check its disk and its link to the leader.
      - alert: PessimistLowDisk
        expr: pessimist_disk_free_bytes < 10e9
        for: 10m
        annotations:
          summary: Node {{ $labels.instance }} has {{ $value | humanize }}B of free disk space.
          action: Free some space. The node refuses uploads at `storage.reserved_bytes`.
      - alert: PessimistNodeCertificateExpiring
        expr: pessimist_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        annotations:
          summary: The certificate of node {{ $labels.instance }} expires within 30 days.
          action: The node's log says why renewal fails.
      - alert: PessimistDamagedBlobs
        expr: >
          increase(pessimist_corrupt_blobs_total[1d]) > 0 or increase(pessimist_disk_errors_total[1d]) > 0
          or pessimist_missing_version_blobs > 0
        annotations:
          summary: Node {{ $labels.instance }} has had corrupt files or I/O errors, or lacks a model that no node can supply.
          action: Check its disk. A model that stays missing must come from a backup.
