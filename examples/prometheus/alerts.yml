groups:
  - name: dunlin
    rules:
      - alert: DunlinTakesNoWrites
        expr: max by (job) (dunlin_ready) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No node takes writes. Each node's log says what it waits for.
      - alert: DunlinStandsStill
        expr: changes(dunlin_version[1m]) == 0 and dunlin_ready == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has finished no version for a minute. Look for a stuck disk or process."
      - alert: DunlinRefusesWrites
        expr: sum by (job, outcome) (rate(dunlin_writes_total{outcome!~"ok|invalid"}[1m])) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Writes fail as {{ $labels.outcome }}. docs/operations/monitor.md says what to do for each outcome."
      - alert: DunlinResultsAreLate
        expr: histogram_quantile(0.99, sum by (job, le) (rate(dunlin_freshness_seconds_bucket[5m]))) > 2
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Results take over 2 s. Add nodes, or drop the costliest views, which the console lists.
      - alert: DunlinNodeHoldsOthersUp
        expr: >-
          sum by (job, instance) (rate(dunlin_version_wait_seconds_total[5m])) > 0.2
          and sum by (job, instance) (rate(dunlin_version_wait_seconds_total[5m]))
          > on (job) group_left 0.6 * sum by (job) (rate(dunlin_version_wait_seconds_total[5m]))
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Versions mostly wait for {{ $labels.instance }}. dunlin.version_waits says for which step."
      - alert: DunlinMemberIsDown
        expr: max by (job) (dunlin_members{state="down"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: A member is down. Find it in dunlin.nodes, and start it or run dunlin remove-node.
      - alert: DunlinViewIsSuspended
        expr: max by (job) (dunlin_views{state="suspended"}) > 0
        labels: { severity: ticket }
        annotations:
          summary: A view has run away. dunlin.queries has the reason. Replace it or drop it.
      - alert: DunlinSourceIsNotRunning
        expr: max by (job, source) (dunlin_source_state{state="running"}) == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The source {{ $labels.source }} does not feed its table. dunlin.sources has the cause, and how to go on."
      - alert: DunlinSourceIsBehind
        expr: max by (job, source) (dunlin_source_lag_offsets) > 1e6
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The source {{ $labels.source }} is over a million records behind. Add nodes or partitions."
      - alert: DunlinSourceRejectsRecords
        # increase() leaves out what a counter had at its first scrape, so a new counter counts whole.
        expr: >
          sum by (job, source) (
            (max_over_time(dunlin_source_rejects_total[10m]) unless dunlin_source_rejects_total offset 10m)
            or increase(dunlin_source_rejects_total[10m])
          ) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Records are missing from a table. {{ $labels.source }}_rejects has them, each with its reason."
      - alert: DunlinSubscriptionIsNotRunning
        expr: max by (job, subscription) (dunlin_subscription_state{state="running"}) == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The subscription {{ $labels.subscription }} does not feed its tables, and PostgreSQL keeps its WAL. dunlin.subscriptions has the cause."
      - alert: DunlinSubscriptionIsBehind
        expr: max by (job, subscription) (dunlin_subscription_lag_bytes) > 1e9
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The subscription {{ $labels.subscription }} is over 1 GB of WAL behind its database."
      - alert: DunlinSinkIsNotRunning
        expr: max by (job, sink) (dunlin_sink_state{state="running"}) == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The sink {{ $labels.sink }} does not write to its topic. dunlin.sinks has the cause."
      - alert: DunlinSinkIsBehind
        expr: max by (job, sink) (dunlin_sink_lag_versions) > 1000
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The view of the sink {{ $labels.sink }} changes faster than its one writer can follow."
      - alert: DunlinConnectorKeepsFailing
        expr: >-
          max by (job, source) (changes(dunlin_source_last_error_timestamp_seconds[15m])) > 3
          or max by (job, sink) (changes(dunlin_sink_last_error_timestamp_seconds[15m])) > 3
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.source }}{{ $labels.sink }} stalls again and again. Its last_error says why."
      - alert: DunlinDiskFills
        expr: predict_linear(dunlin_disk_free_bytes[1h], 4 * 3600) < 2^30
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} will reach its disk's reserve within 4 hours. Free some room, or add nodes."
      - alert: DunlinHeapIsFull
        expr: dunlin_heap_full == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is out of memory. Drop views, add nodes, or restart it with more."
      - alert: DunlinCredentialsExpire
        expr: min by (job) (dunlin_credentials_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: The credentials end within 30 days. Run dunlin rotate.
