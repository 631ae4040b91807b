# Sample alerts for Prometheus. They suppose that the nodes are scraped as the job "trefoil".
# docs/monitoring.md says what to do about each, and `python tests/alerts.py` makes each one fire.
groups:
  - name: trefoil
    rules:
      - alert: TrefoilNodeDown
        expr: up{job="trefoil"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its replicas will be rebuilt elsewhere after --grace."

      - alert: TrefoilNoLeader
        expr: trefoil_groups_without_leader > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} knows of no leader in {{ $value }} Raft groups, so writes to them are refused."

      - alert: TrefoilFrequentElections
        expr: sum(increase(trefoil_elections_total{group="catalog"}[10m])) > 4
        labels: { severity: warning }
        annotations:
          summary: "The catalog keeps changing its leader. Every write and query stalls each time."

      - alert: TrefoilWritesFailing
        expr: sum(rate(trefoil_writes_total{outcome!="saved"}[2m])) > 0.01 * sum(rate(trefoil_writes_total[2m]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of writes are refused, or have an unknown outcome."

      - alert: TrefoilQueriesRefused
        expr: >
          sum by (class) (rate(trefoil_queries_total{outcome="refused"}[2m]))
            > 0.01 * sum by (class) (rate(trefoil_queries_total[2m]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of queries of the class {{ $labels.class }} are refused. See system.slow_queries."

      - alert: TrefoilPanelsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(trefoil_query_wait_seconds_bucket{class="panel"}[2m]))) > 0.5
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "The p99 wait of panels is {{ $value | humanizeDuration }}. See system.query_totals."

      - alert: TrefoilReplicaLagging
        expr: avg_over_time(trefoil_apply_lag_seconds[2m]) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A replica on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind its log."

      - alert: TrefoilMergeDebt
        expr: trefoil_merge_debt_segments > 64
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A replica on {{ $labels.instance }} is {{ $value }} segments behind with merging. Writes stop at 256."

      - alert: TrefoilSlowDisk
        expr: histogram_quantile(0.99, rate(trefoil_fsync_seconds_bucket{file="log"}[2m])) > 0.1
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of the log's fsyncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}."

      - alert: TrefoilDiskNearlyFull
        expr: trefoil_disk_free_bytes < 0.1 * trefoil_disk_size_bytes
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value | humanize1024 }}B free on its data disk."

      - alert: TrefoilZoneAtRisk
        expr: max by (job) (trefoil_zones_at_risk) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The cluster could not lose {{ $value }} of its zones. See trefoil status."

      - alert: TrefoilRebuilding
        expr: sum by (instance) (trefoil_replicas{state=~"rebuilding|copying|sorting"}) > 0
        for: 5m
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} is rebuilding {{ $value }} replicas. Do not stop another node."

      - alert: TrefoilReplicaDamaged
        expr: increase(trefoil_damaged_replicas_total[1h]) > 0 or sum without (state) (trefoil_replicas{state=~"repairing|failed"}) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found a replica damaged. It is repaired from its peers, but check that disk."

      - alert: TrefoilMemoryShort
        expr: trefoil_memory_bytes > 0.9 * trefoil_memory_budget_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses nearly all of --memory. See system.memory."
