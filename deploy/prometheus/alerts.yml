# Alert rules for a scrape job named "pacelog". docs/reference/metrics.md describes them.
groups:
  - name: pacelog
    rules:
      - alert: PacelogGroupsLeaderless
        expr: pacelog_replicas_leaderless > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader"
          description: A partition has lost its majority, or this node is cut off. Run pacelog cluster status.
      - alert: PacelogGroupsOffline
        # Every node counts every group, so this needs no running replica.
        expr: max by (job) (pacelog_cluster_groups_leaderless) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have no reachable leader"
          description: All of a partition's nodes may be down. Run pacelog cluster status.
      - alert: PacelogClusterDown
        # A node without a cluster answers, but is unready and has no replica, not even of the metadata group.
        expr: >-
          count by (job) (up{job="pacelog"})
          unless on (job) (pacelog_node_responsive == 1 unless (pacelog_replicas == 0 and pacelog_node_ready == 0))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "None of the {{ $value }} nodes answers as a member of a cluster"
          description: Every node is down or has no cluster, as on an empty mount point, or Prometheus can no longer reach them or log in.
      - alert: PacelogAppendsFailing
        # Over the cluster, because a failure may move with the leadership.
        expr: max by (job, cause) (pacelog_appends_failing{cause!~"producer_error|short_timeout|old_retry"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Appends are refused, stalled or not committed: {{ $labels.cause }}"
          description: pacelog cluster status names the partitions, the nodes and the reason.
      - alert: PacelogAppendLatencyHigh
        # The quantile is interpolated within a bucket, so it decides only for nodes of release 0.3.0.
        expr: >-
          histogram_quantile(0.99, rate(pacelog_append_duration_seconds_bucket[2m]))
          and rate(pacelog_appends_slow_total[2m]) / rate(pacelog_appends_total[2m]) > 0.01
          or histogram_quantile(0.99, rate(pacelog_append_duration_seconds_bucket[2m])) > pacelog_latency_target_seconds
          unless pacelog_appends_slow_total
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Append p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
          description: Compare pacelog_wal_stalls_total and pacelog_node_overloaded between nodes.
      - alert: PacelogAppendsRefused
        expr: >-
          rate(pacelog_append_refusals_total[2m])
          / (rate(pacelog_append_refusals_total[2m]) + rate(pacelog_appends_total[2m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of appends"
          description: The node is overloaded or its disk is full. pacelog cluster status gives the reason.
      - alert: PacelogRecordsDropped
        # A series starts with its first drop. One that only a failed scrape has interrupted is not new.
        expr: >-
          increase(pacelog_kafka_dropped_records_total[5m]) > 0
          or (last_over_time(pacelog_kafka_dropped_records_total[5m]) unless pacelog_kafka_dropped_records_total offset 5m) > 0
          unless (last_over_time(pacelog_kafka_dropped_records_total[5m])
          == last_over_time(pacelog_kafka_dropped_records_total[1d] offset 5m)
          unless on (job, instance) up offset 5m == 1)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} dropped records that were sent with acks=0"
          description: The client_id label names the producer, which was not told. Give it acks=all.
      - alert: PacelogDiskAlmostFull
        expr: pacelog_disk_free_bytes / pacelog_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free"
          description: Appends are refused before the disk is full. Shorten retention or add nodes.
      - alert: PacelogDiskFilling
        expr: predict_linear(pacelog_disk_free_bytes[2h], 24 * 3600) < 0 and pacelog_disk_free_bytes / pacelog_disk_size_bytes < 0.4
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day"
          description: Shorten retention or add nodes. For a compacted topic, pacelog topic compact removes replaced records now.
      - alert: PacelogNodeDown
        expr: up{job="pacelog"} == 0 or pacelog_node_responsive == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Its partitions run with one replica fewer. Run pacelog node safe-to-stop before stopping another.
      - alert: PacelogNodeProblem
        expr: pacelog_node_problems > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports a problem with its disk, its load, its data, its cluster membership or a peer link"
          description: pacelog cluster status prints it. If the cluster does not reach the node, see its /readyz and its log.
      - alert: PacelogProducerErrors
        expr: pacelog_appends_failing{cause="producer_error"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing a producer's epoch, sequence or owner"
          description: pacelog cluster status names the partitions and the error. Two clients may share one producer identity.
      - alert: PacelogLogLinesDropped
        expr: increase(pacelog_log_dropped_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops log lines"
          description: The process that reads its standard error has stopped or exited. The node keeps serving.
      - alert: PacelogAuditEventsDropped
        expr: increase(pacelog_audit_dropped_events_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops audit events"
          description: Its audit-log file is blocked or cannot be written. The node keeps serving.
      - alert: PacelogGroupsUnderReplicated
        expr: sum by (job) (pacelog_groups_under_replicated) > 0 unless on (job) pacelog_maintenance == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions have a voter out of step"
          description: pacelog cluster status names the nodes, with the catch-up rate and an estimate.
      - alert: PacelogCatchUpStalled
        expr: pacelog_catchup_replicas > 0 and sum without (form) (rate(pacelog_catchup_received_bytes_total[5m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} receive no backfill"
          description: No live replica holds the missing range, or the disk lacks space. Run pacelog group describe.
      - alert: PacelogLeadershipUnstable
        expr: >-
          sum by (job) (increase(pacelog_leader_changes_total[15m]))
          / (max_over_time(sum by (job) (pacelog_groups_led)[15m:1m]) > 0) > 3
          unless on (job) pacelog_maintenance == 1
        labels: {severity: warning}
        annotations:
          summary: "Groups changed leader {{ $value | humanize }} times each in 15 minutes"
          description: The dashboard lists the changes with their reasons.
      - alert: PacelogConsumerLagGrowing
        # Lag rises and falls between commits, so the recent minimum is compared with the earlier maximum.
        # Over the cluster, because the series moves with the coordinator.
        expr: >-
          min by (job, consumer_group, topic) (min_over_time(pacelog_consumer_group_lag[5m])) > 1000
          > max by (job, consumer_group, topic) (max_over_time(pacelog_consumer_group_lag[5m] offset 10m))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Consumer group {{ $labels.consumer_group }} is {{ $value | humanize }} offsets behind in {{ $labels.topic }}"
          description: It has stopped, or is slower than the producers. Run pacelog consumer-group describe.
      - alert: PacelogSegmentDamaged
        expr: increase(pacelog_damaged_ranges_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data on its disk"
          description: The range is fetched again from another replica. Check the disk.
      - alert: PacelogCertificateExpiring
        expr: pacelog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          description: Run pacelog cert create again and copy the files. No restart is needed.
