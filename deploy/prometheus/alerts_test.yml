# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: a healthy cluster with one cut-off reader raises only that reader
    interval: 1m
    input_series:
      - {series: 'keelson_term{job="k", instance="w1"}', values: 4x30}
      - {series: 'keelson_ready{job="k", instance="w1"}', values: 1x30}
      - {series: 'keelson_has_leader{job="k", instance="w1"}', values: 1x30}
      - {series: 'keelson_is_leader{job="k", instance="w1"}', values: 1x30}
      - {series: 'keelson_voters{job="k", instance="w1"}', values: 5x30}
      - {series: 'keelson_failure_tolerance{job="k", instance="w1"}', values: 2x30}
      - {series: 'keelson_staleness_seconds{job="k", instance="w1"}', values: 0.01x30}
      - {series: 'keelson_writer_strain{job="k", instance="w1", source="disk"}', values: 0.4x30}
      - {series: 'keelson_fenced_writes_total{job="k", instance="w1"}', values: 0x30}
      - {series: 'keelson_maintenance_late_seconds{job="k", instance="w1", kind="rollup", table="wind"}', values: 2x30}
      - {series: 'keelson_has_leader{job="k", instance="r1"}', values: 0x30}
      - {series: 'keelson_is_leader{job="k", instance="r1"}', values: 0x30}
      - {series: 'keelson_staleness_seconds{job="k", instance="r1"}', values: 60+60x30}
      - {series: 'keelson_maintenance_late_seconds{job="k", instance="r1", kind="rollup", table="wind"}', values: 0+60x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS)
        eval_time: 25m
        exp_samples: [{labels: '{alertname="KeelsonNodeStale", instance="r1"}', value: 1}]

  - name: with every writer gone, a reader alone raises the alarm
    interval: 1m
    input_series:
      - {series: 'keelson_has_leader{job="k", instance="r1"}', values: 0x30}
      - {series: 'keelson_staleness_seconds{job="k", instance="r1"}', values: 0+60x30}
      - {series: 'keelson_maintenance_late_seconds{job="k", instance="r1", kind="rollup", table="wind"}', values: 0+60x30}
    alert_rule_test:
      - alertname: KeelsonNoLeader
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: k, severity: page}
            exp_annotations: {summary: No writer leads. Changes and maintenance are refused., runbook: docs/operating/no-leader.md}
      - {alertname: KeelsonMaintenanceLate, eval_time: 6m}
      - alertname: KeelsonMaintenanceLate
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: k, kind: rollup, table: wind, severity: page}
            exp_annotations: {summary: The rollup of wind is 12m 0s late., runbook: docs/operating/late-maintenance.md}
      - {alertname: KeelsonNodeStale, eval_time: 12m}

  - name: a dead bucket pages within a minute, and a restore's leap of the term is no storm
    interval: 15s
    input_series:
      - {series: 'keelson_term{job="k", instance="w1"}', values: 4x80 1000000x80}
      - {series: 'keelson_ready{job="k", instance="w1"}', values: 1x160}
      - {series: 'keelson_staleness_seconds{job="k", instance="w1"}', values: 0.01x160}
      - {series: 'keelson_problems{job="k", instance="w1", kind="bucket_down"}', values: 0x95 1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 24m45s
        exp_samples: [{labels: '{alertname="KeelsonBucketDown"}', value: 1}]

  - name: an archive that no writer extends pages, and one writer's lag does not
    interval: 15s
    input_series:
      - {series: 'keelson_term{job="k", instance="w1"}', values: 4x80}
      - {series: 'keelson_staleness_seconds{job="k", instance="w1"}', values: 0.01x80}
      - {series: 'keelson_staleness_seconds{job="k", instance="w2"}', values: 0.01x80}
      - {series: 'keelson_archive_lag_seconds{job="k", instance="w1"}', values: 1x40 1+15x40}
      - {series: 'keelson_archive_lag_seconds{job="k", instance="w2"}', values: 1+15x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 9m
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="KeelsonArchiveBehind"}', value: 1}]

  - name: nothing is scraped
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="KeelsonAbsent"}', value: 1}]

  - name: each trouble of a running cluster has its alert
    interval: 1m
    input_series:
      - {series: 'keelson_term{job="k", instance="w1"}', values: 4+1x30}
      - {series: 'keelson_ready{job="k", instance="w1"}', values: 1x30}
      - {series: 'keelson_is_leader{job="k", instance="w1"}', values: 1x30}
      - {series: 'keelson_voters{job="k", instance="w1"}', values: 3x30}
      - {series: 'keelson_failure_tolerance{job="k", instance="w1"}', values: 0x30}
      - {series: 'keelson_staleness_seconds{job="k", instance="w1"}', values: 0.01x30}
      - {series: 'keelson_writer_strain{job="k", instance="w1", source="bucket"}', values: 3x30}
      - {series: 'keelson_fenced_writes_total{job="k", instance="w1"}', values: 0x10 1x20}
      - {series: 'keelson_problems{job="k", instance="w1", kind="writer_down"}', values: 1x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="halted"}', values: 1x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="no_ledger"}', values: 1x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="maintenance_stuck"}', values: 1x30}
      - {series: 'keelson_uploads_fail{job="k", instance="w1"}', values: 1x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="job_parked"}', values: 2x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="merges_behind"}', values: 1x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="memory_short"}', values: 1x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="overloaded"}', values: 1x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="bucket_throttled"}', values: 1x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="credentials"}', values: 1x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="readers_lost"}', values: 1x30}
      - {series: 'keelson_problems{job="k", instance="w1", kind="clock_wrong"}', values: 1x30}
      - {series: 'keelson_maintenance_late_seconds{job="k", instance="w1", kind="rollup", table="wind"}', values: 40x30}
      - {series: 'keelson_maintenance_idle_seconds{job="k", instance="w1", kind="rollup", table="wind"}', values: 40x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="KeelsonHalted"}', value: 1}
          - {labels: '{alertname="KeelsonMergesBehind"}', value: 1}
          - {labels: '{alertname="KeelsonMemoryShort"}', value: 1}
          - {labels: '{alertname="KeelsonOverloaded"}', value: 1}
          - {labels: '{alertname="KeelsonBucketThrottles"}', value: 1}
          - {labels: '{alertname="KeelsonNoLedger"}', value: 1}
          - {labels: '{alertname="KeelsonMaintenanceStuck"}', value: 1}
          - {labels: '{alertname="KeelsonUploadsFail"}', value: 1}
          - {labels: '{alertname="KeelsonNoWriterToSpare"}', value: 1}
          - {labels: '{alertname="KeelsonWriterDown"}', value: 1}
          - {labels: '{alertname="KeelsonWriterSick"}', value: 1}
          - {labels: '{alertname="KeelsonElectionsRepeat"}', value: 1}
          - {labels: '{alertname="KeelsonNeedsAttention"}', value: 1}
          - {labels: '{alertname="KeelsonFencedWrites"}', value: 1}
          - {labels: '{alertname="KeelsonCredentials"}', value: 1}
          - {labels: '{alertname="KeelsonReadersLost"}', value: 1}
          - {labels: '{alertname="KeelsonClockWrong"}', value: 1}
          - {labels: '{alertname="KeelsonMaintenanceLate"}', value: 1}

  - name: an upgrade that is left unfinished
    interval: 1m
    input_series:
      - {series: 'keelson_is_leader{job="k", instance="w1"}', values: 1x1500}
      - {series: 'keelson_problems{job="k", instance="w1", kind="upgrade_unfinished"}', values: 1x1500}
    alert_rule_test:
      - {alertname: KeelsonUpgradeUnfinished, eval_time: 23h}
      - alertname: KeelsonUpgradeUnfinished
        eval_time: 24h30m
        exp_alerts:
          - exp_labels: {job: k, severity: ticket}
            exp_annotations: {summary: "Every voter has run a newer build for a day. Finish the upgrade, or roll it back.", runbook: docs/operating/upgrade.md}

  - name: a dead mirror raises the alarm, and one node that cannot read a report does not
    interval: 1m
    input_series:
      - {series: 'keelson_staleness_seconds{job="k", instance="w1"}', values: 0.01x10}
      - {series: 'keelson_staleness_seconds{job="k", instance="w2"}', values: 0.01x10}
      - {series: 'keelson_standby_lag_seconds{job="k", instance="w1", standby="north"}', values: 0+60x10}
      - {series: 'keelson_standby_lag_seconds{job="k", instance="w2", standby="north"}', values: 0+60x10}
      - {series: 'keelson_standby_lag_seconds{job="k", instance="w1", standby="west"}', values: 1x10}
      - {series: 'keelson_standby_lag_seconds{job="k", instance="w2", standby="west"}', values: 0+60x10}
    promql_expr_test:
      - expr: count by (standby) (ALERTS{alertname="KeelsonStandbyBehind", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{standby="north"}', value: 1}]

  - name: a sender that two nodes refuse pages once
    interval: 1m
    input_series:
      - {series: 'keelson_writes_refused_seconds{job="k", instance="w1", sender="gateway"}', values: _ 60+60x3 stale}
      - {series: 'keelson_writes_refused_seconds{job="k", instance="r1", sender="gateway"}', values: _ 60+60x3 stale}
    alert_rule_test:
      - alertname: KeelsonWritesRefused
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: k, sender: gateway, severity: page}
            exp_annotations: {summary: "Most of what gateway writes, in all or to one table, is refused. Its points may be lost.", runbook: docs/operating/points-stop.md}
      - {alertname: KeelsonWritesRefused, eval_time: 6m}

  - name: a table that falls silent pages by its own pace, and one that is idle, late, rare or being loaded does not
    interval: 1m
    input_series:
      # Both stop at minute 120.
      - {series: 'keelson_newest_point_timestamp_seconds{job="k", instance="w1", table="each_minute"}', values: 0+60x120 7200x40}
      - {series: 'keelson_newest_point_timestamp_seconds{job="k", instance="w1", table="each_ten"}', values: 0x9 600x9 1200x9 1800x9 2400x9 3000x9 3600x9 4200x9 4800x9 5400x9 6000x9 6600x9 7200x40}
      # A writer that is cut off has an old state.
      - {series: 'keelson_newest_point_timestamp_seconds{job="k", instance="w1", table="steady"}', values: 0+60x160}
      - {series: 'keelson_newest_point_timestamp_seconds{job="k", instance="w2", table="steady"}', values: 0+60x30 1800x130}
      - {series: 'keelson_newest_point_timestamp_seconds{job="k", instance="w1", table="late"}', values: -1200+60x160}
      - {series: 'keelson_newest_point_timestamp_seconds{job="k", instance="w1", table="hourly"}', values: 0x59 3600x59 7200x40}
      - {series: 'keelson_newest_point_timestamp_seconds{job="k", instance="w1", table="idle"}', values: -9000000x160}
      - {series: 'keelson_newest_point_timestamp_seconds{job="k", instance="w1", table="loaded"}', values: -9000000+9000x60 -8460000x100}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="KeelsonTableSilent"}', eval_time: 129m, exp_samples: []}
      - expr: count by (table) (ALERTS{alertname="KeelsonTableSilent", alertstate="firing"})
        eval_time: 132m
        exp_samples: [{labels: '{table="each_minute"}', value: 1}]
      - expr: count by (table) (ALERTS{alertname="KeelsonTableSilent", alertstate="firing"})
        eval_time: 152m
        exp_samples: [{labels: '{table="each_minute"}', value: 1}, {labels: '{table="each_ten"}', value: 1}]
