# Run with: promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 30s
tests:
  - name: a healthy cluster, whose job moves to another node, raises nothing
    interval: 1m
    input_series:
      - {series: 'epochsink_node_ready{instance="c0"}', values: 1x30}
      - {series: 'epochsink_cluster_members{instance="c0"}', values: 3x30}
      - {series: 'epochsink_cluster_live_members{instance="c0"}', values: 3x10 2 3x20}
      - {series: 'epochsink_job_saved_epoch{job_name="a", instance="c1"}', values: 0+60x10 stale}
      - {series: 'epochsink_job_saved_epoch{job_name="a", instance="c0"}', values: _x11 660+60x20}
      - {series: 'epochsink_job_source_lag_seconds{job_name="a"}', values: 3x10 90 3x20}
      - {series: 'epochsink_job_source_time_timestamp_seconds{job_name="a"}', values: 0x5 60+60x25}
      - {series: 'epochsink_job_source_lag_seconds{job_name="paused"}', values: 0+60x30}
      - {series: 'epochsink_job_saved_epoch{job_name="idle"}', values: 7x30}
      - {series: 'epochsink_job_phase{job_name="idle", phase="running"}', values: 1x30}
      - {series: 'epochsink_job_freshness_seconds{job_name="idle"}', values: 1x30}
      - {series: 'epochsink_job_saved_epoch{job_name="paused"}', values: 7x30}
      - {series: 'epochsink_job_phase{job_name="paused", phase="paused"}', values: 1x30}
      - {series: 'epochsink_commit_call_duration_seconds_count{table="t", outcome="conflict"}', values: 0+60x30}
      - {series: epochsink_certificate_expiry_timestamp_seconds, values: 9000000x30}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 12m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 25m, exp_samples: []}

  - name: dead letters in a job's first sample raise the alert once, and a move or a gap in the scrapes does not
    interval: 1m
    input_series:
      - {series: 'epochsink_job_dead_letters{job_name="a", instance="c1"}', values: _x5 5x25 stale}
      - {series: 'epochsink_job_dead_letters{job_name="a", instance="c0"}', values: _x31 5x20 stale _x30 5x30}
    promql_expr_test:
      - expr: count(ALERTS{alertname="EpochsinkDeadLetters", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{}', value: 1}]
      - {expr: 'count_over_time(ALERTS{alertname="EpochsinkDeadLetters"}[89m])', eval_time: 110m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: epochsink_node_ready, values: 1x30}
      - {series: epochsink_cluster_members, values: 3x30}
      - {series: epochsink_cluster_live_members, values: 2x30}
      - {series: 'epochsink_job_phase{job_name="b", phase="failed"}', values: 1x30}
      - {series: 'epochsink_job_saved_epoch{job_name="b"}', values: 7x30}
      - {series: 'epochsink_job_phase{job_name="a", phase="running"}', values: 1x30}
      - {series: 'epochsink_job_saved_epoch{job_name="a"}', values: 7x30}
      - {series: 'epochsink_epoch_freshness_seconds_bucket{job_name="a", le="10.0"}', values: 0x30}
      - {series: 'epochsink_epoch_freshness_seconds_bucket{job_name="a", le="30.0"}', values: 0+4x30}
      - {series: 'epochsink_epoch_freshness_seconds_bucket{job_name="a", le="+Inf"}', values: 0+4x30}
      - {series: 'epochsink_job_source_lag_seconds{job_name="a"}', values: 0+60x30}
      - {series: 'epochsink_job_source_time_timestamp_seconds{job_name="a"}', values: -600x30}
      - {series: 'epochsink_job_writers{job_name="a"}', values: 350x30}
      - {series: 'epochsink_job_target_writers{job_name="a"}', values: 400x30}
      - {series: 'epochsink_rounds_total{job_name="a"}', values: 0+5x30}
      - {series: 'epochsink_writer_log_utilization_ratio{job_name="a"}', values: 0.74x30}
      - {series: 'epochsink_job_dead_letters{job_name="a"}', values: 0+1x30}
      - {series: 'epochsink_job_very_late_rows{job_name="a"}', values: 0+1x30}
      - {series: 'epochsink_job_very_late_rows{job_name="b"}', values: 4x30}
      - {series: 'epochsink_commit_call_duration_seconds_count{table="t", outcome="failed"}', values: 0+20x30}
      - {series: 'epochsink_commit_call_duration_seconds_count{table="t", outcome="acknowledged"}', values: 0+60x30}
      - {series: 'epochsink_transport_rejections_total{reason="permission"}', values: 0+1x30}
      - {series: epochsink_certificate_expiry_timestamp_seconds, values: 86400x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="EpochsinkJobFailed"}', value: 1}
          - {labels: '{alertname="EpochsinkJobStalled"}', value: 1}
          - {labels: '{alertname="EpochsinkFreshnessHigh"}', value: 1}
          - {labels: '{alertname="EpochsinkSourceLagHigh"}', value: 1}
          - {labels: '{alertname="EpochsinkSourceTimeBehind"}', value: 1}
          - {labels: '{alertname="EpochsinkWritersMissing"}', value: 1}
          - {labels: '{alertname="EpochsinkRoundsFrequent"}', value: 1}
          - {labels: '{alertname="EpochsinkWriterLogFilling"}', value: 1}
          - {labels: '{alertname="EpochsinkDeadLetters"}', value: 1}
          - {labels: '{alertname="EpochsinkLateRows"}', value: 1}
          - {labels: '{alertname="EpochsinkNodeDown"}', value: 1}
          - {labels: '{alertname="EpochsinkCatalogErrors"}', value: 1}
          - {labels: '{alertname="EpochsinkClientsRejected"}', value: 1}
          - {labels: '{alertname="EpochsinkCertificateExpiring"}', value: 1}

  - name: a lost quorum raises one alert, whether or not a node is left to say so
    interval: 1m
    input_series:
      - {series: epochsink_node_ready, values: 1 0x4 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="EpochsinkNoQuorum"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="EpochsinkNoQuorum"}', value: 1}]

  - name: each fault of a table raises its alert, and a busy table raises none
    interval: 1m
    input_series:
      - {series: epochsink_node_ready, values: 1x30}
      - {series: 'epochsink_table_backlog_age_seconds{table="busy"}', values: 12x30}
      - {series: 'epochsink_table_unpublished_dead_letters{table="busy"}', values: 5 0 7 2 9 0 5 0 7 2 9 0 5 0 7 2 9 1 5 3 7 2 9 0 5 6}
      - {series: 'epochsink_table_unpublished_dead_letters{table="idle"}', values: 0x30}
      - {series: 'epochsink_table_backlog_age_seconds{table="a"}', values: 0+60x30}
      - {series: 'epochsink_table_task_state{table="b", task="expiry", state="blocked"}', values: 1x30}
      - {series: 'epochsink_table_task_state{table="c", task="compaction", state="off"}', values: 1x30}
      - {series: 'epochsink_table_backlog_files{table="c"}', values: 900000x30}
      - {series: 'epochsink_table_unpublished_dead_letters{table="d"}', values: 3x30}
    promql_expr_test:
      - expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="EpochsinkCompactionBehind", table="a"}', value: 1}
          - {labels: '{alertname="EpochsinkMaintenanceFailing", table="b"}', value: 1}
          - {labels: '{alertname="EpochsinkMaintenanceOff", table="c"}', value: 1}
          - {labels: '{alertname="EpochsinkDeadLettersUnpublished", table="d"}', value: 1}
