# For `promtool test rules`. Nodes are scraped every 60 s, 1 s after each evaluation, so a sample is 59 s old when it is evaluated.
# The tokens of node a are 3 s old at each scrape. Node b stops refreshing them.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1s
    input_series:
      - {series: 'driftproof_ready{instance="a"}', values: 1x300}
      - {series: 'driftproof_ready{instance="b"}', values: 1x300}
      - {series: 'driftproof_tokens_refresh_timestamp_seconds{instance="a"}', values: _x61 58 _x59 118 _x59 178 _x59 238}
      - {series: 'driftproof_tokens_refresh_timestamp_seconds{instance="b"}', values: _x61 58 _x59 58 _x59 58 _x59 58}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="DriftproofTokensStale", instance="b"}', value: 1}
