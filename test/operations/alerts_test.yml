# For `promtool test rules`. Node a is healthy, and node b develops each fault.
rule_files: [../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'driftproof_ready{instance="a"}', values: 1x400}
      - {series: 'driftproof_ready{instance="b"}', values: 1x400}
      - {series: 'driftproof_replicas{instance="a"}', values: 5x400}
      - {series: 'driftproof_replicas{instance="b"}', values: 5x400}
      - {series: 'driftproof_clock_offset_seconds{instance="a"}', values: 0.3x400}
      - {series: 'driftproof_clock_offset_seconds{instance="b"}', values: -0.4x400}
      - {series: 'driftproof_clock_skew_bound_seconds{instance="a"}', values: 0.75x400}
      - {series: 'driftproof_clock_skew_bound_seconds{instance="b"}', values: 0.75x400}
      - {series: 'driftproof_raft_log_syncs_total{instance="a"}', values: 0+100x400}
      - {series: 'driftproof_raft_log_syncs_total{instance="b"}', values: 0+100x10 1000x390}
      - {series: 'driftproof_watermark_timestamp_seconds{instance="a"}', values: 1000+60x400}
      - {series: 'driftproof_watermark_timestamp_seconds{instance="b"}', values: 1000x400}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 390m
        exp_samples:
          - {labels: '{alertname="DriftproofClockOffsetHigh", instance="b"}', value: 1}
          - {labels: '{alertname="DriftproofLogStalled", instance="b"}', value: 1}
          - {labels: '{alertname="DriftproofWatermarkStalled", instance="b"}', value: 1}
  # Node a fails, and node b 5 minutes later. Node c then refuses the scraper's token.
  - interval: 1m
    input_series:
      - {series: 'up{job="driftproof", instance="a"}', values: 0x10}
      - {series: 'up{job="driftproof", instance="b"}', values: 1x4 0x5}
      - {series: 'up{job="driftproof", instance="c"}', values: 1x4 0x5}
    promql_expr_test:
      - expr: ALERTS{severity="critical"}
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="DriftproofMostNodesDown"}', value: 1}
  # All replicas of two data shards are down.
  - interval: 1m
    input_series:
      - {series: 'driftproof_ready{instance="a"}', values: 1x5}
      - {series: 'driftproof_controller_active{instance="a"}', values: 1x5}
      - {series: 'driftproof_unavailable_shards{instance="a"}', values: 2x5}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="DriftproofShardsUnavailable", severity="critical"}', value: 1}
  # All replicas of the catalog are down.
  - interval: 1m
    input_series:
      - {series: 'driftproof_ready{instance="a"}', values: 1x5}
      - {series: 'driftproof_controller_active{instance="a"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="DriftproofCatalogUnavailable", severity="critical"}', value: 1}
  # Node b cannot reach a leader that serves.
  - interval: 1m
    input_series:
      - {series: 'driftproof_ready{instance="a"}', values: 1x5}
      - {series: 'driftproof_controller_active{instance="a"}', values: 1x5}
      - {series: 'driftproof_unavailable_shards{instance="a"}', values: 0x5}
      - {series: 'driftproof_leaderless_replicas{instance="b"}', values: 1x5}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="DriftproofReplicasLeaderless", severity="warning"}', value: 1}
  # A busy node has a small headroom, and a single sample can be negative.
  - interval: 15s
    input_series:
      - {series: 'driftproof_leaders{instance="a"}', values: 5x40}
      - {series: 'driftproof_leaders{instance="b"}', values: 5x40}
      - {series: 'driftproof_ceiling_headroom_seconds{instance="a"}', values: 0.07x19 -0.01 0.07x19}
      - {series: 'driftproof_ceiling_headroom_seconds{instance="b"}', values: 0.07x19 -1x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="DriftproofCeilingExhausted", instance="b"}', value: 1}
  # A restart leaves shards under-replicated for a few minutes. The controller moves during the longer fault.
  - interval: 1m
    input_series:
      - {series: 'driftproof_under_replicated_shards{job="short", instance="a"}', values: 0x5 3x4 0x10}
      - {series: 'driftproof_under_replicated_shards{job="long", instance="b"}', values: 0x5 3x7 0x7}
      - {series: 'driftproof_under_replicated_shards{job="long", instance="c"}', values: 0x13 3x7}
    promql_expr_test:
      - expr: count by (alertname, job) (max_over_time(ALERTS{alertstate="firing"}[20m]))
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="DriftproofShardsUnderReplicated", job="long"}', value: 1}
  # The controller moves while the backup lags. A short outage of the store raises no alert.
  - interval: 1m
    input_series:
      - {series: 'driftproof_backup_lagging{job="long", instance="a"}', values: 1x3 0x6}
      - {series: 'driftproof_backup_lagging{job="long", instance="b"}', values: 0x3 1x6}
      - {series: 'driftproof_backup_lagging{job="short", instance="c"}', values: 1x3 0x6}
      - {series: 'driftproof_backup_restorable_until_timestamp_seconds{job="long", instance="a"}', values: 1800000000x3 0x6}
      - {series: 'driftproof_backup_restorable_until_timestamp_seconds{job="long", instance="b"}', values: 0x3 1800000000x6}
      - {series: 'driftproof_backup_restorable_until_timestamp_seconds{job="short", instance="c"}', values: 1800000000x9}
    alert_rule_test:
      - alertname: DriftproofBackupLagging
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: long, severity: warning}
            exp_annotations:
              summary: "The continuous backup has no write after 2027-01-15 08:00:00 +0000 UTC. 'backup status' names the cause."
              runbook: docs/runbook.md#a-lagging-backup
