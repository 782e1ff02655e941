# Alerting rules for Prometheus. docs/operations/alerts.md gives the action for each alert.
groups:
  - name: tidemark
    rules:
      - alert: TimelineStalled
        expr: min(tidemark_timeline_stall_seconds) > 5
        labels: { severity: page }
      - alert: WitnessesUnavailable
        expr: max(tidemark_awaited_witnesses) > 0
        labels: { severity: page }
      - alert: LogWithoutLeader
        expr: max by (log) (tidemark_log_has_leader) == 0
        for: 15s
        labels: { severity: page }
      - alert: ReplicaWaitsForPeers
        expr: tidemark_raft_awaited_peers > 0
        for: 30s
        labels: { severity: page }
      - alert: PeerUnreachable
        expr: tidemark_raft_unreachable_peers > 0
        for: 1m
        labels: { severity: ticket }
      - alert: DiskFailing
        expr: tidemark_raft_storage_error > 0 or increase(tidemark_log_checkpoint_failures_total[5m]) > 0
        labels: { severity: page }
      - alert: DiskFilling
        expr: tidemark_disk_available_bytes / tidemark_disk_total_bytes < 0.15
        for: 5m
        labels: { severity: ticket }
      - alert: NodeDown
        expr: max by (node, role) (tidemark_node_up) == 0
        for: 1m
        labels: { severity: page }
      - alert: NodeNotReady
        expr: tidemark_ready == 0 or up{job="tidemark"} == 0
        for: 5m
        labels: { severity: ticket }
      - alert: CollectionLagging
        expr: max by (collection, cause) (tidemark_collection_lag_seconds{cause!="input"}) > 1
        for: 30s
        labels: { severity: page }
      - alert: ViewsUnderreplicated
        expr: min by (cluster) (tidemark_underreplicated_views) > 0
        for: 5m
        labels: { severity: ticket }
      - alert: ZoneIndispensable
        expr: max by (group, zone) (tidemark_indispensable_zone) > 0
        for: 5m
        labels: { severity: ticket }
      - alert: ReplicaUnplaceable
        expr: min(tidemark_unplaceable_replicas) > 0
        for: 1m
        labels: { severity: page }
      - alert: MemoryFull
        expr: tidemark_memory_free_bytes < 0.02 * tidemark_memory_limit_bytes
        for: 1m
        labels: { severity: page }
      - alert: IndexSuspended
        expr: tidemark_suspended_index_builds > 0
        for: 1m
        labels: { severity: page }
      - alert: SourceStopped
        expr: max by (source) (tidemark_source_stopped) == 1
        for: 1m
        labels: { severity: page }
      - alert: ReadsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidemark_sql_read_seconds_bucket[1m]))) > 0.05
        for: 5m
        labels: { severity: page }
      - alert: CommitsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidemark_sql_commit_seconds_bucket[1m]))) > 0.2
        for: 5m
        labels: { severity: ticket }
      - alert: WritesRefused
        expr: sum by (log) (increase(tidemark_log_refused_writes_total[5m])) > 0
        labels: { severity: page }
      - alert: OldSnapshot
        expr: max(tidemark_oldest_hold_age_seconds{kind="snapshot"}) > 600
        labels: { severity: ticket }
      - alert: HistoryNearQuota
        expr: tidemark_history_file_bytes / tidemark_history_quota_bytes > 0.8
        for: 5m
        labels: { severity: ticket }
      - alert: HistoryNotSaved
        expr: increase(tidemark_archive_truncations_total[5m]) + increase(tidemark_history_write_failures_total[5m]) > 0
        labels: { severity: page }
      - alert: HoldsRevoked
        expr: increase(tidemark_hold_revocations_total[5m]) > 0
        labels: { severity: ticket }
      - alert: FrequentElections
        expr: increase(tidemark_coordinator_terms_led_total[15m]) > 3
        labels: { severity: ticket }
