# docs/runbook.md has a section for each alert. The thresholds suit an epoch interval of a few seconds or less.
# A job's series move with it between nodes, so each rule aggregates the label "instance" away.
groups:
  - name: epochsink-jobs
    rules:
      - alert: EpochsinkJobFailed
        expr: max by (job_name) (epochsink_job_phase{phase="failed"}) == 1
        labels:
          severity: page
        annotations:
          summary: "Job {{ $labels.job_name }} has stopped, and needs an operator."

      - alert: EpochsinkJobStalled
        # The saved epoch is replicated, so this also covers a job that changes its owner again and again.
        # A healthy job with idle_epoch_interval skips epochs, and its idle probes keep its freshness low.
        expr: >-
          max by (job_name) (epochsink_job_saved_epoch)
            == max by (job_name) (epochsink_job_saved_epoch offset 1m)
          unless max by (job_name) (epochsink_job_phase{phase=~"paused|failed"}) == 1
          unless (
            max by (job_name) (epochsink_job_freshness_seconds) < 60
              and max by (job_name) (epochsink_job_phase{phase="running"}) == 1
              unless max by (job_name) (epochsink_job_blocked) == 1)
        for: 30s
        labels:
          severity: page
        annotations:
          summary: "Job {{ $labels.job_name }} has saved no epoch for over a minute."

      - alert: EpochsinkFreshnessHigh
        expr: >-
          histogram_quantile(0.9, sum by (job_name, le) (rate(epochsink_epoch_freshness_seconds_bucket[5m]))) > 10
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "Records of job {{ $labels.job_name }} wait over 10 s to be saved."

      - alert: EpochsinkSourceLagHigh
        expr: >-
          max by (job_name) (epochsink_job_source_lag_seconds) > 60
          unless max by (job_name) (epochsink_job_phase{phase=~"paused|failed"}) == 1
        for: 2m
        labels:
          severity: page
        annotations:
          summary: "Job {{ $labels.job_name }} is over a minute behind its source."

      - alert: EpochsinkSourceTimeBehind
        expr: time() - max by (job_name) (epochsink_job_source_time_timestamp_seconds) > 900
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "Job {{ $labels.job_name }} holds back the source time of its table."

      - alert: EpochsinkWritersMissing
        expr: >-
          max by (job_name) (epochsink_job_writers) < max by (job_name) (epochsink_job_target_writers)
          and max by (job_name) (epochsink_job_phase{phase="running"}) == 1
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "Job {{ $labels.job_name }} runs with fewer writers than its target."

      - alert: EpochsinkRoundsFrequent
        expr: sum by (job_name) (increase(epochsink_rounds_total[10m])) > 20
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "Job {{ $labels.job_name }} realigns more than twice a minute."

      - alert: EpochsinkWriterLogFilling
        # A log refuses records at 0.75, because the rest is reserved for closing epochs.
        expr: max by (job_name) (epochsink_writer_log_utilization_ratio) > 0.6
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: "A writer log of job {{ $labels.job_name }} is nearly full."

      - alert: EpochsinkDeadLetters
        # After a gap in the scrapes the earlier count is the last one before it. That of a new job is 0.
        expr: >-
          max by (job_name) (epochsink_job_dead_letters)
            > (max by (job_name) (epochsink_job_dead_letters offset 15m)
              or max by (job_name) (last_over_time(epochsink_job_dead_letters[1d] offset 15m))
              or 0 * max by (job_name) (epochsink_job_dead_letters))
        labels:
          severity: ticket
        annotations:
          summary: "Job {{ $labels.job_name }} has records that do not fit its table."

      - alert: EpochsinkLateRows
        # The earlier count is found as in EpochsinkDeadLetters.
        expr: >-
          max by (job_name) (epochsink_job_very_late_rows)
            > (max by (job_name) (epochsink_job_very_late_rows offset 15m)
              or max by (job_name) (last_over_time(epochsink_job_very_late_rows[1d] offset 15m))
              or 0 * max by (job_name) (epochsink_job_very_late_rows))
        labels:
          severity: ticket
        annotations:
          summary: "Job {{ $labels.job_name }} has saved rows over 5 minutes behind its source time."

  - name: epochsink-cluster
    rules:
      - alert: EpochsinkNoQuorum
        expr: max(epochsink_node_ready) == 0 or absent(epochsink_node_ready)
        for: 30s
        labels:
          severity: page
        annotations:
          summary: "No coordinator node is ready, so no job commits."

      - alert: EpochsinkNodeDown
        expr: max((epochsink_cluster_members - epochsink_cluster_live_members) and epochsink_node_ready == 1) > 0
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: "A coordinator node is down."

      - alert: EpochsinkCatalogErrors
        # Conflicts are normal: they come from hedged requests and from other clients.
        expr: >-
          sum by (table) (rate(epochsink_commit_call_duration_seconds_count{outcome=~"failed|throttled"}[5m]))
            / sum by (table) (rate(epochsink_commit_call_duration_seconds_count[5m])) > 0.1
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "Over 10% of the commit calls to table {{ $labels.table }} fail."

      - alert: EpochsinkClientsRejected
        expr: sum by (reason) (increase(epochsink_transport_rejections_total[5m])) > 0
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "Coordinators keep rejecting clients: {{ $labels.reason }}."

      - alert: EpochsinkCertificateExpiring
        expr: min(epochsink_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels:
          severity: ticket
        annotations:
          summary: "A TLS certificate expires within 21 days."

  - name: epochsink-tables
    rules:
      - alert: EpochsinkCompactionBehind
        # The age starts again with each committer, so the size counts too.
        expr: >-
          (max by (table) (epochsink_table_backlog_age_seconds) > 300
            or max by (table) (epochsink_table_backlog_files) > 500000)
          unless max by (table) (epochsink_table_task_state{task="compaction", state="off"}) == 1
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: "Compaction of table {{ $labels.table }} is falling behind."

      - alert: EpochsinkMaintenanceFailing
        expr: max by (table, task) (epochsink_table_task_state{state=~"failing|blocked"}) == 1
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: "Task {{ $labels.task }} of table {{ $labels.table }} is failing or blocked."

      - alert: EpochsinkMaintenanceOff
        # Silence it for a table that the catalog or another engine maintains.
        expr: max by (table) (epochsink_table_task_state{state="off"}) == 1
        for: 20m
        labels:
          severity: ticket
        annotations:
          summary: "A property of table {{ $labels.table }} turns off a maintenance task."

      - alert: EpochsinkDeadLettersUnpublished
        # The count is also positive while dead letters flow, but then it does not keep growing.
        expr: >-
          max by (table) (min_over_time(epochsink_table_unpublished_dead_letters[5m]))
            >= max by (table) (epochsink_table_unpublished_dead_letters offset 5m > 0)
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "Dead letters of table {{ $labels.table }} do not reach its dead-letter table."
