rule_files: [../../../../../../../../../examples/prometheus/alerts.yml]
evaluation_interval: 15s

tests:
  - interval: 15s
    input_series:
      - { series: 'dunlin_ready{job="dunlin",instance="a"}', values: 1x20 0x20 }
      - { series: 'dunlin_version{job="dunlin",instance="a"}', values: 1+15x20 301x20 }
      - { series: 'dunlin_writes_total{job="dunlin",instance="a",outcome="invalid"}', values: 0+9x40 }
      - { series: 'dunlin_writes_total{job="dunlin",instance="a",outcome="unavailable"}', values: 0x20 1+9x20 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="DunlinTakesNoWrites"}', value: 1 }
          - { labels: '{alertname="DunlinRefusesWrites"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'dunlin_source_state{job="dunlin",source="s",state="running"}', values: 1x9 0x40 }
      - { series: 'dunlin_source_lag_offsets{job="dunlin",source="s"}', values: 5x9 2000000x40 }
      - { series: 'dunlin_source_rejects_total{job="dunlin",source="s"}', values: 0x9 1+1x40 }
      - { series: 'dunlin_source_last_error_timestamp_seconds{job="dunlin",source="s"}', values: 0x9 600+60x40 }
      - { series: 'dunlin_subscription_state{job="dunlin",subscription="p",state="running"}', values: 1x9 0x40 }
      - { series: 'dunlin_subscription_lag_bytes{job="dunlin",subscription="p"}', values: 5x9 2000000000x40 }
      - { series: 'dunlin_sink_state{job="dunlin",sink="k",state="running"}', values: 1x9 0x40 }
      - { series: 'dunlin_sink_lag_versions{job="dunlin",sink="k"}', values: 5x9 2000x40 }
      - { series: 'dunlin_sink_last_error_timestamp_seconds{job="dunlin",sink="k"}', values: 0x9 600+60x40 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="DunlinSourceIsNotRunning"}', value: 1 }
          - { labels: '{alertname="DunlinSourceIsBehind"}', value: 1 }
          - { labels: '{alertname="DunlinSourceRejectsRecords"}', value: 1 }
          - { labels: '{alertname="DunlinSubscriptionIsNotRunning"}', value: 1 }
          - { labels: '{alertname="DunlinSubscriptionIsBehind"}', value: 1 }
          - { labels: '{alertname="DunlinSinkIsNotRunning"}', value: 1 }
          - { labels: '{alertname="DunlinSinkIsBehind"}', value: 1 }
          - { labels: '{alertname="DunlinConnectorKeepsFailing"}', value: 2 }
  - interval: 1m
    input_series:
      - { series: 'dunlin_version_wait_seconds_total{job="dunlin",instance="a",step="workers"}', values: 0+15x40 }
      - { series: 'dunlin_version_wait_seconds_total{job="dunlin",instance="b",step="log_sync"}', values: 0+15x15 270+45x24 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 15m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="DunlinNodeHoldsOthersUp",instance="b"}', value: 1 }
  - name: rejects count from before the first scrape, also on a node that is new or has since gone
    interval: 1m
    input_series:
      - { series: 'dunlin_source_rejects_total{job="dunlin",instance="a",source="new"}', values: _x19 500x30 }
      - { series: 'dunlin_source_rejects_total{job="dunlin",instance="a",source="moved"}', values: 0x18 stale }
      - { series: 'dunlin_source_rejects_total{job="dunlin",instance="b",source="moved"}', values: _x19 7x30 }
      - { series: 'dunlin_source_rejects_total{job="dunlin",instance="a",source="left"}', values: _x19 2 stale }
      - { series: 'dunlin_source_rejects_total{job="dunlin",instance="b",source="left"}', values: _x19 0x30 }
      - { series: 'dunlin_source_rejects_total{job="dunlin",instance="a",source="restarted"}', values: 9x17 stale 4x30 }
      - { series: 'dunlin_source_rejects_total{job="dunlin",instance="a",source="earlier"}', values: 0 3x50 }
    promql_expr_test:
      - expr: count by (source) (ALERTS{alertstate="firing"})
        eval_time: 24m
        exp_samples:
          - { labels: '{source="new"}', value: 1 }
          - { labels: '{source="moved"}', value: 1 }
          - { labels: '{source="left"}', value: 1 }
          - { labels: '{source="restarted"}', value: 1 }
      - expr: ALERTS
        eval_time: 35m
        exp_samples: []
