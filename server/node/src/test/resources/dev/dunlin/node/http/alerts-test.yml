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
