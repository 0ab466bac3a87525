# Alert rules for Keelson. They expect all nodes of one cluster to be scraped under one job.
# `keelson status` explains whatever fires, and each alert names its page of the manual.
#
# Facts about the cluster are taken from the nodes that are current, so that one stale reader raises
# KeelsonNodeStale and nothing else. When no node is current, as with no leader, all of them count.
groups:
  - name: keelson
    rules:
      - record: instance:keelson_witness
        expr: |
          (keelson_staleness_seconds < 30)
          or (keelson_staleness_seconds unless on (job) (keelson_staleness_seconds < 30))

      - alert: KeelsonAbsent
        expr: absent(keelson_term)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No Keelson node is being scraped, so no other alert can fire.
          runbook: docs/operating/monitoring.md

      - alert: KeelsonNoLeader
        expr: max by (job) (keelson_has_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No writer leads. Changes and maintenance are refused.
          runbook: docs/operating/no-leader.md

      - alert: KeelsonNoLedger
        expr: max by (job) (keelson_problems{kind="no_ledger"} and on (job, instance) instance:keelson_witness) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The writers need the bucket, as a bare majority or after restarts, and it fails them. Changes are refused.
          runbook: docs/operating/bucket-down.md

      - alert: KeelsonBucketDown
        expr: max by (job) (keelson_problems{kind="bucket_down"} and on (job, instance) instance:keelson_witness) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: The bucket is down, or refuses every writer. No point can be written.
          runbook: docs/operating/bucket-down.md

      - alert: KeelsonArchiveBehind
        expr: |
          min by (job) (keelson_archive_lag_seconds and on (job, instance) instance:keelson_witness) > 15
          unless on (job) (keelson_problems{kind="bucket_down"} > 0)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No writer can archive the log. No point is confirmed, and recent commits are only on the writers' disks.
          runbook: docs/operating/bucket-down.md

      - alert: KeelsonStandbyBehind
        expr: min by (job, standby) (keelson_standby_lag_seconds and on (job, instance) instance:keelson_witness) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The standby {{ $labels.standby }} is over a minute behind. The loss of the bucket would lose that much."
          runbook: docs/operating/standby.md

      - alert: KeelsonUploadsFail
        expr: (keelson_uploads_fail == 1) and (keelson_ready == 1) unless on (job) (keelson_problems{kind="bucket_down"} > 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The bucket fails the uploads of {{ $labels.instance }}, and so the points that are sent to it."
          runbook: docs/operating/bucket-down.md

      - alert: KeelsonWritesRefused
        expr: max by (job, sender) (keelson_writes_refused_seconds)
        labels: {severity: page}
        annotations:
          summary: "Most of what {{ $labels.sender }} writes, in all or to one table, is refused. Its points may be lost."
          runbook: docs/operating/points-stop.md

      # A table's pace is the most times in an hour that its newest point has moved on. Loading old data sets no pace.
      - record: table:keelson_recent_point_timestamp_seconds
        expr: max by (job, table) (keelson_newest_point_timestamp_seconds) > time() - 3600
      - record: table:keelson_advances_an_hour
        expr: changes(table:keelson_recent_point_timestamp_seconds[1h])

      - alert: KeelsonTableSilent
        # It has missed three of its usual writes, and ten minutes. After a day its pace is forgotten, and the alert ends.
        expr: |
          time() - max by (job, table) (keelson_newest_point_timestamp_seconds)
            > clamp_min(3 * 3600 / (max_over_time(table:keelson_advances_an_hour[1d]) >= 4), 600)
          unless changes(table:keelson_recent_point_timestamp_seconds[10m]) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Table {{ $labels.table }} took points regularly, and its newest is {{ $value | humanizeDuration }} old."
          runbook: docs/operating/points-stop.md

      - alert: KeelsonMaintenanceStuck
        expr: max by (job) (keelson_problems{kind="maintenance_stuck"} and on (job, instance) (keelson_is_leader == 1)) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: All maintenance waits, or no checkpoint is being written.
          runbook: docs/operating/lost-control-object.md

      - alert: KeelsonReadersLost
        expr: max by (job) (keelson_problems{kind="readers_lost"} and on (job, instance) (keelson_is_leader == 1)) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Half of the readers or more are dead, cut off or far behind.
          runbook: docs/operating/lost-readers.md

      - alert: KeelsonMaintenanceLate
        expr: |
          max by (job, kind, table) (
            (keelson_maintenance_late_seconds > 300 or (keelson_maintenance_late_seconds and keelson_maintenance_idle_seconds > 30))
            and on (job, instance) instance:keelson_witness
          )
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The {{ $labels.kind }} of {{ $labels.table }} is {{ $value | humanizeDuration }} late.
          runbook: docs/operating/late-maintenance.md

      - alert: KeelsonHalted
        expr: max by (job) (keelson_problems{kind="halted"} and on (job, instance) instance:keelson_witness) > 0
        labels: {severity: page}
        annotations:
          summary: The cluster's log lacks changes that were saved. It refuses all changes until it is restored.
          runbook: docs/operating/restore.md

      - alert: KeelsonNoWriterToSpare
        expr: (keelson_failure_tolerance < 1) and (keelson_is_leader == 1) and (keelson_voters > 2)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: One more writer failure loses the majority. A bare majority also needs the bucket for each save.
          runbook: docs/operating/replace-a-writer.md

      - alert: KeelsonWriterDown
        expr: sum by (job) (keelson_problems{kind=~"writer_down|writer_stalled"} and on (job, instance) (keelson_is_leader == 1)) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Voters that are down or stalled: {{ $value }}."
          runbook: docs/operating/replace-a-writer.md

      - alert: KeelsonWriterSick
        expr: keelson_writer_strain >= 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is too strained to lead: {{ $labels.source }}."
          runbook: docs/operating/lead-moves.md

      - alert: KeelsonElectionsRepeat
        # Not delta: the term leaps after a restore, and after all writers have restarted.
        expr: max by (job) (changes(keelson_term[15m]) and on (job, instance) (keelson_ready offset 15m == 1)) > 10
        labels: {severity: ticket}
        annotations:
          summary: The term changed over 10 times in 15 minutes.
          runbook: docs/operating/lead-moves.md

      - alert: KeelsonNodeStale
        expr: (keelson_staleness_seconds > 30) and on (job) (keelson_is_leader == 1)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is cut off from a cluster that has a leader."
          runbook: docs/operating/lost-readers.md

      - alert: KeelsonMergesBehind
        expr: max by (job) (keelson_problems{kind="merges_behind"} and on (job, instance) instance:keelson_witness) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Small files come faster than the compactors merge them. Add compactors.
          runbook: docs/operating/overloaded.md

      - alert: KeelsonNeedsAttention
        expr: |
          max by (job, kind) (
            keelson_problems{kind=~"job_parked|delete_late|collection_late|sweep_held|clock_behind|settings_differ|zone_critical|mixed_table|merges_refused|many_tables|pattern_missed|bucket_fails|bucket_quota|link_down|commits_in_doubt|compactors_lost"}
            and on (job, instance) instance:keelson_witness
          ) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Something needs a person: {{ $labels.kind }}."
          runbook: docs/operating/README.md

      - alert: KeelsonClockWrong
        expr: keelson_problems{kind="clock_wrong"} > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is over a minute from that of most writers."
          runbook: docs/operating/clocks.md

      - alert: KeelsonBucketThrottles
        expr: max by (job) (keelson_problems{kind="bucket_throttled"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The bucket throttles, so work waits and some writes may be refused."
          runbook: docs/operating/bucket-throttles.md

      - alert: KeelsonOverloaded
        expr: keelson_problems{kind="overloaded"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses requests for want of cores or memory."
          runbook: docs/operating/overloaded.md

      - alert: KeelsonMemoryShort
        expr: keelson_problems{kind="memory_short"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The catalog leaves {{ $labels.instance }} too little memory for its work."
          runbook: docs/operating/overloaded.md

      - alert: KeelsonFencedWrites
        expr: increase(keelson_fenced_writes_total[1h]) > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} kept working after its term had ended. The fence stopped it."
          runbook: docs/operating/lead-moves.md

      - alert: KeelsonUpgradeUnfinished
        expr: max by (job) (keelson_problems{kind="upgrade_unfinished"} and on (job, instance) (keelson_is_leader == 1)) > 0
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: Every voter has run a newer build for a day. Finish the upgrade, or roll it back.
          runbook: docs/operating/upgrade.md

      - alert: KeelsonCredentials
        expr: sum by (job) (keelson_problems{kind="credentials"} > bool 0) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Nodes with a certificate or a token in use that expires within 14 days, or files that cannot be reloaded: {{ $value }}."
          runbook: docs/operating/credentials.md
