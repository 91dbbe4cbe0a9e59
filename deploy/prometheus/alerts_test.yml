# Each alert is silent in one situation and fires in another. Run: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: PacelogGroupsLeaderless
    interval: 1m
    input_series:
      - {series: 'pacelog_replicas_leaderless{job="pacelog",instance="a"}', values: 0 7 0 0 7+0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogGroupsLeaderless",alertstate="firing"})', eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogGroupsLeaderless",alertstate="firing"})', eval_time: 6m, exp_samples: [{value: 1}]}
  - name: PacelogAppendsFailing
    interval: 1m
    input_series:
      - {series: 'pacelog_appends_failing{job="pacelog",instance="a",cause="not_committing"}', values: 0 1 0 0 1 0 1 0}
      - {series: 'pacelog_appends_failing{job="pacelog",instance="b",cause="not_committing"}', values: 0 0 0 0 0 1 0 1}
      - {series: 'pacelog_appends_failing{job="pacelog",instance="a",cause="producer_error"}', values: 1+0x7}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogAppendsFailing",alertstate="firing"})', eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogAppendsFailing",alertstate="firing"})', eval_time: 6m, exp_samples: [{value: 1}]}
  - name: PacelogNodeProblem
    interval: 1m
    input_series:
      - {series: 'pacelog_node_problems{job="pacelog",instance="a"}', values: 1 1 0 1+0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogNodeProblem",alertstate="firing"})', eval_time: 6m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogNodeProblem",alertstate="firing"})', eval_time: 9m, exp_samples: [{value: 1}]}
  - name: PacelogProducerErrors
    interval: 1m
    input_series:
      - {series: 'pacelog_appends_failing{job="pacelog",instance="a",cause="producer_error"}', values: 1 1 0 1+0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogProducerErrors",alertstate="firing"})', eval_time: 6m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogProducerErrors",alertstate="firing"})', eval_time: 9m, exp_samples: [{value: 1}]}
  - name: PacelogLogLinesDropped
    interval: 1m
    input_series:
      - {series: 'pacelog_log_dropped_lines_total{job="pacelog",instance="a"}', values: 0+0x5 9+0x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogLogLinesDropped",alertstate="firing"})', eval_time: 5m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogLogLinesDropped",alertstate="firing"})', eval_time: 7m, exp_samples: [{value: 1}]}
  - name: PacelogAuditEventsDropped
    interval: 1m
    input_series:
      - {series: 'pacelog_audit_dropped_events_total{job="pacelog",instance="a"}', values: 0+0x5 9+0x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogAuditEventsDropped",alertstate="firing"})', eval_time: 5m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogAuditEventsDropped",alertstate="firing"})', eval_time: 7m, exp_samples: [{value: 1}]}
  - name: PacelogAppendLatencyHigh
    interval: 1m
    input_series:
      - {series: 'pacelog_append_duration_seconds_bucket{job="pacelog",instance="a",le="0.05"}', values: 0+100x20 2090+90x20}
      - {series: 'pacelog_append_duration_seconds_bucket{job="pacelog",instance="a",le="0.1"}', values: 0+100x41}
      - {series: 'pacelog_append_duration_seconds_bucket{job="pacelog",instance="a",le="+Inf"}', values: 0+100x41}
      - {series: 'pacelog_latency_target_seconds{job="pacelog",instance="a"}', values: 0.05+0x41}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogAppendLatencyHigh",alertstate="firing"})', eval_time: 19m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogAppendLatencyHigh",alertstate="firing"})', eval_time: 30m, exp_samples: [{value: 1}]}
  - name: PacelogAppendsRefused
    interval: 1m
    input_series:
      - {series: 'pacelog_append_refusals_total{job="pacelog",instance="a"}', values: 0+1x20 120+100x20}
      - {series: 'pacelog_appends_total{job="pacelog",instance="a"}', values: 0+900x41}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogAppendsRefused",alertstate="firing"})', eval_time: 19m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogAppendsRefused",alertstate="firing"})', eval_time: 30m, exp_samples: [{value: 1}]}
  - name: PacelogRecordsDropped
    interval: 1m
    input_series:
      - {series: 'pacelog_kafka_dropped_records_total{job="pacelog",instance="a"}', values: _x10 3+0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogRecordsDropped",alertstate="firing"})', eval_time: 25m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogRecordsDropped",alertstate="firing"})', eval_time: 12m, exp_samples: [{value: 1}]}
  - name: PacelogDiskAlmostFull
    interval: 1m
    input_series:
      - {series: 'pacelog_disk_free_bytes{job="pacelog",instance="a"}', values: 20+0x10 5+0x10}
      - {series: 'pacelog_disk_size_bytes{job="pacelog",instance="a"}', values: 100+0x21}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogDiskAlmostFull",alertstate="firing"})', eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogDiskAlmostFull",alertstate="firing"})', eval_time: 20m, exp_samples: [{value: 1}]}
  - name: PacelogDiskFilling
    interval: 1m
    input_series:
      - {series: 'pacelog_disk_free_bytes{job="pacelog",instance="a"}', values: 1000-5x180}
      - {series: 'pacelog_disk_size_bytes{job="pacelog",instance="a"}', values: 1000+0x180}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogDiskFilling",alertstate="firing"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogDiskFilling",alertstate="firing"})', eval_time: 170m, exp_samples: [{value: 1}]}
  - name: PacelogNodeDown
    interval: 1m
    input_series:
      - {series: 'up{job="pacelog",instance="a"}', values: 1 0+0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogNodeDown",alertstate="firing"})', eval_time: 8m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogNodeDown",alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 1}]}
  - name: PacelogGroupsUnderReplicated
    interval: 1m
    input_series:
      - {series: 'pacelog_groups_under_replicated{job="pacelog",instance="a"}', values: 4+0x150}
      - {series: 'pacelog_maintenance{job="pacelog",instance="a"}', values: 1+0x70 0+0x79}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogGroupsUnderReplicated",alertstate="firing"})', eval_time: 70m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogGroupsUnderReplicated",alertstate="firing"})', eval_time: 140m, exp_samples: [{value: 1}]}
  - name: PacelogCatchUpStalled
    interval: 1m
    input_series:
      - {series: 'pacelog_catchup_replicas{job="pacelog",instance="a"}', values: 3+0x40}
      - {series: 'pacelog_catchup_received_bytes_total{job="pacelog",instance="a",form="entries"}', values: 0+100x20 2000+0x19}
      - {series: 'pacelog_catchup_received_bytes_total{job="pacelog",instance="a",form="snapshot"}', values: 0+0x40}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogCatchUpStalled",alertstate="firing"})', eval_time: 20m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogCatchUpStalled",alertstate="firing"})', eval_time: 35m, exp_samples: [{value: 1}]}
  - name: PacelogLeadershipUnstable
    interval: 1m
    input_series:
      - {series: 'pacelog_leader_changes_total{job="pacelog",instance="a",reason="overload"}', values: 0+1x20 30+10x20}
      - {series: 'pacelog_groups_led{job="pacelog",instance="a"}', values: 10+0x41}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogLeadershipUnstable",alertstate="firing"})', eval_time: 20m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogLeadershipUnstable",alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 1}]}
  - name: PacelogConsumerLagGrowing
    interval: 1m
    input_series:
      - {series: 'pacelog_consumer_group_lag{job="pacelog",instance="a",consumer_group="stopped",topic="t"}', values: 0+500x20 stale}
      - {series: 'pacelog_consumer_group_lag{job="pacelog",instance="b",consumer_group="stopped",topic="t"}', values: _x21 10500+500x20}
      - {series: 'pacelog_consumer_group_lag{job="pacelog",instance="a",consumer_group="steady",topic="t"}', values: 50000+0x41}
      - {series: 'pacelog_consumer_group_lag{job="pacelog",instance="a",consumer_group="restarted",topic="t"}', values: 0+0x10 9000+9000x4 0+0x26}
      - {series: 'pacelog_consumer_group_lag{job="pacelog",instance="a",consumer_group="replaying",topic="t"}', values: 900000-9000x41}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogConsumerLagGrowing",alertstate="firing"})', eval_time: 20m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogConsumerLagGrowing",alertstate="firing"})', eval_time: 30m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="PacelogConsumerLagGrowing",alertstate="firing",consumer_group="stopped"})', eval_time: 30m, exp_samples: [{value: 1}]}
  - name: PacelogSegmentDamaged
    interval: 1m
    input_series:
      - {series: 'pacelog_damaged_ranges_total{job="pacelog",instance="a"}', values: 0+0x10 1+0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogSegmentDamaged",alertstate="firing"})', eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogSegmentDamaged",alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 1}]}
  - name: PacelogCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'pacelog_certificate_expiry_timestamp_seconds{job="pacelog",instance="a"}', values: 2592600+0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogCertificateExpiring",alertstate="firing"})', eval_time: 5m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogCertificateExpiring",alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 1}]}
  - name: PacelogGroupsOffline
    interval: 1m
    input_series:
      - {series: 'pacelog_cluster_groups_leaderless{job="pacelog",instance="a"}', values: 0 1 0 0 1+0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogGroupsOffline",alertstate="firing"})', eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogGroupsOffline",alertstate="firing"})', eval_time: 6m, exp_samples: [{value: 1}]}
  - name: PacelogClusterDown
    interval: 1m
    input_series:
      - {series: 'up{job="pacelog",instance="a"}', values: 0+0x10}
      - {series: 'up{job="pacelog",instance="b"}', values: 1+0x3 0+0x6}
      - {series: 'pacelog_node_responsive{job="pacelog",instance="b"}', values: 1+0x3 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogClusterDown",alertstate="firing"})', eval_time: 3m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogClusterDown",alertstate="firing"})', eval_time: 6m, exp_samples: [{value: 1}]}
  - name: PacelogClusterDown when no running node has a cluster
    interval: 1m
    input_series:
      - {series: 'up{job="pacelog",instance="a"}', values: 1+0x10}
      - {series: 'pacelog_node_responsive{job="pacelog",instance="a"}', values: 1+0x10}
      - {series: 'pacelog_node_ready{job="pacelog",instance="a"}', values: 0+0x10}
      - {series: 'pacelog_replicas{job="pacelog",instance="a"}', values: 0+0x10}
      - {series: 'up{job="pacelog",instance="b"}', values: 1+0x10}
      - {series: 'pacelog_node_responsive{job="pacelog",instance="b"}', values: 1+0x10}
      - {series: 'pacelog_node_ready{job="pacelog",instance="b"}', values: 0+0x10}
      - {series: 'pacelog_replicas{job="pacelog",instance="b"}', values: 1+0x3 0+0x6}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogClusterDown",alertstate="firing"})', eval_time: 3m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogClusterDown",alertstate="firing"})', eval_time: 6m, exp_samples: [{value: 1}]}
  - name: PacelogRecordsDropped after a failed scrape
    interval: 1m
    input_series:
      - {series: 'up{job="pacelog",instance="a"}', values: 1 1 1 0 1+0x20}
      - {series: 'pacelog_kafka_dropped_records_total{job="pacelog",instance="a"}', values: _ 1 1 stale 1+0x6 2+0x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogRecordsDropped",alertstate="firing"})', eval_time: 1m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="PacelogRecordsDropped",alertstate="firing"})', eval_time: 3m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="PacelogRecordsDropped",alertstate="firing"})', eval_time: 8m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogRecordsDropped",alertstate="firing"})', eval_time: 12m, exp_samples: [{value: 1}]}
  - name: PacelogAppendLatencyHigh with a target inside a bucket
    interval: 1m
    input_series:
      - {series: 'pacelog_append_duration_seconds_bucket{job="pacelog",instance="a",le="0.1"}', values: 0+0x41}
      - {series: 'pacelog_append_duration_seconds_bucket{job="pacelog",instance="a",le="0.25"}', values: 0+100x41}
      - {series: 'pacelog_append_duration_seconds_bucket{job="pacelog",instance="a",le="+Inf"}', values: 0+100x41}
      - {series: 'pacelog_appends_total{job="pacelog",instance="a"}', values: 0+100x41}
      - {series: 'pacelog_appends_slow_total{job="pacelog",instance="a"}', values: 0+0x20 5+5x20}
      - {series: 'pacelog_latency_target_seconds{job="pacelog",instance="a"}', values: 0.2+0x41}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogAppendLatencyHigh",alertstate="firing"})', eval_time: 19m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogAppendLatencyHigh",alertstate="firing"})', eval_time: 30m, exp_samples: [{value: 1}]}
  - name: PacelogLeadershipUnstable without leaders
    interval: 1m
    input_series:
      - {series: 'pacelog_leader_changes_total{job="pacelog",instance="a"}', values: 0+0x5 10+0x10}
      - {series: 'pacelog_groups_led{job="pacelog",instance="a"}', values: 100+0x7 1 0+0x8}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PacelogLeadershipUnstable",alertstate="firing"})', eval_time: 8m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacelogLeadershipUnstable",alertstate="firing"})', eval_time: 12m, exp_samples: []}
