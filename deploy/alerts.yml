# Prometheus alert rules for nodes that are scraped with job="driftproof". docs/runbook.md has the procedures.
groups:
  - name: driftproof
    rules:
      - alert: DriftproofNodeDown
        expr: up{job="driftproof"} == 0 or driftproof_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unreachable or has not opened its store."
          runbook: docs/runbook.md#a-lost-node
      - alert: DriftproofMostNodesDown
        # A secured node that reaches no other refuses the scraper's token, so no other rule sees its metrics.
        expr: avg by (job) (up{job="driftproof"}) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Most nodes cannot be scraped: they are down, or reach no other node and refuse tokens."
          runbook: docs/runbook.md#a-lost-majority
      - alert: DriftproofShardsUnavailable
        # The aggregation keeps the alert active when the controller moves to another node.
        expr: max by (job) (driftproof_unavailable_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no serving leader."
          runbook: docs/runbook.md#a-lost-majority
      - alert: DriftproofCatalogUnavailable
        expr: count by (job) (driftproof_controller_active) unless on (job) driftproof_controller_active == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No scraped node reports that it runs the controller: the catalog may have no majority."
          runbook: docs/runbook.md#a-lost-majority
      - alert: DriftproofReplicasLeaderless
        expr: driftproof_leaderless_replicas > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader: it is cut off, or their shards have no majority."
          runbook: docs/runbook.md#a-lost-majority
      - alert: DriftproofShardsUnderReplicated
        expr: max by (job) (driftproof_under_replicated_shards) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have too few voters, or one that is down, behind, or cannot sync or grant."
          runbook: docs/runbook.md#a-lost-node
      - alert: DriftproofClockUnhealthy
        expr: driftproof_clock_healthy == 0 and driftproof_ready == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The cluster does not accept the clock of {{ $labels.instance }}."
          runbook: docs/runbook.md#a-bad-clock
      - alert: DriftproofClockOffsetHigh
        expr: abs(driftproof_clock_offset_seconds) > driftproof_clock_skew_bound_seconds / 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by more than half of --max-clock-skew."
          runbook: docs/runbook.md#a-bad-clock
      - alert: DriftproofSkewBoundsDiffer
        expr: max by (job) (driftproof_clock_skew_bound_seconds) != min by (job) (driftproof_clock_skew_bound_seconds)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The nodes have different values of --max-clock-skew."
          runbook: docs/runbook.md#a-bad-clock
      - alert: DriftproofCeilingExhausted
        expr: driftproof_ceiling_headroom_seconds <= 0 and driftproof_leaders > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} leads shards, but its peers do not renew its ceiling."
          runbook: docs/runbook.md#a-stalled-disk
      - alert: DriftproofLogStalled
        expr: rate(driftproof_raft_log_syncs_total[2m]) == 0 and driftproof_replicas > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has not synced its log for 2 minutes: its disk is stalled, or it accepts no peer's heartbeats."
          runbook: docs/runbook.md#a-stalled-disk
      - alert: DriftproofSlowWrites
        expr: histogram_quantile(0.99, rate(driftproof_write_duration_seconds_bucket[5m])) > 0.262144
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of writes on {{ $labels.instance }} is above 262 ms."
          runbook: docs/runbook.md#a-stalled-disk
      - alert: DriftproofDiskFull
        expr: driftproof_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is nearly out of disk space."
          runbook: docs/runbook.md#a-full-disk
      - alert: DriftproofDiskFilling
        expr: predict_linear(driftproof_disk_available_bytes[6h], 86400) < driftproof_disk_reserve_bytes
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At the present rate, the disk of {{ $labels.instance }} is full within a day."
          runbook: docs/runbook.md#a-full-disk
      - alert: DriftproofWatermarkStalled
        expr: changes(driftproof_watermark_timestamp_seconds[6h]) == 0 and driftproof_watermark_timestamp_seconds offset 6h > 0
        labels: {severity: warning}
        annotations:
          summary: "The lowest watermark on {{ $labels.instance }} has not advanced for 6 hours. 'cluster status' names the cause."
          runbook: docs/operations.md#retention
      - alert: DriftproofNodeDegraded
        expr: avg_over_time(driftproof_degraded[10m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers, which lead its shards. 'cluster status' names the cause."
          runbook: docs/runbook.md#a-slow-node
      - alert: DriftproofOverloaded
        expr: rate(driftproof_requests_overloaded_total[5m]) > 0.05 * rate(driftproof_requests_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 5% of its requests, for lack of capacity or by a rate limit."
          runbook: docs/operations.md#rate-limits
      - alert: DriftproofBackupLagging
        # The maximum survives a change of the controller's node.
        expr: max by (job) (driftproof_backup_restorable_until_timestamp_seconds and driftproof_backup_lagging == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The continuous backup has {{ if $value }}no write after {{ $value | humanizeTimestamp }}{{ else }}nothing restorable{{ end }}. 'backup status' names the cause."
          runbook: docs/runbook.md#a-lagging-backup
      - alert: DriftproofCertificateExpiring
        expr: driftproof_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days."
          runbook: docs/security.md#certificates
      - alert: DriftproofTokensStale
        # The age at the scrape. time() would add the age of the sample, up to a scrape interval.
        expr: timestamp(driftproof_tokens_refresh_timestamp_seconds) - driftproof_tokens_refresh_timestamp_seconds > 60 and driftproof_ready == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Token revocations do not reach {{ $labels.instance }}."
          runbook: docs/security.md#revocation-and-outages
