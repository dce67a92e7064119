# Scrape /metrics of every node under one job named tallystream. docs/runbook.md has a section
# for each alert.
groups:
  - name: tallystream
    rules:
      - alert: TallystreamNoLeader
        expr: max(tallystream_leader) == 0 or absent(tallystream_leader)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No coordinator leads. Records are stored but not billed.

      - alert: TallystreamLedgerStalled
        expr: max(tallystream_backlog_records) > 0 and max(changes(tallystream_published_batch[1m])) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Records are waiting, and no batch was published for a minute.

      - alert: TallystreamAlarm
        expr: max(tallystream_alarms) > 0
        labels: { severity: page }
        annotations:
          summary: The leader reports a condition that needs an operator; see tally cluster status.

      - alert: TallystreamInputDeferred
        expr: rate(tallystream_ingest_log_full_deferrals_total[1m]) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses input because its log or disk is full."

      - alert: TallystreamNodeDown
        expr: up{job="tallystream"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: TallystreamNotFullyReplicated
        expr: max(tallystream_fully_replicated) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A node or some data has awaited repair for 10 minutes.

      - alert: TallystreamBatchLatencyHigh
        expr: max(avg_over_time(tallystream_unpublished_batch_age_seconds[5m])) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Batches wait more than 2 seconds between cut and publication.

      - alert: TallystreamCheckpointsOld
        expr: max(tallystream_checkpoint_age_seconds) > 600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A recovery from lineage would replay more than 10 minutes of batches.

      - alert: TallystreamLogFilling
        expr: tallystream_block_log_usage_ratio > 0.8
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The block log of {{ $labels.instance }} is more than 80% full."

      - alert: TallystreamRecordsRejected
        # While no ledger node answers, the values of the 5 minutes before that outage count.
        expr: |
          (
            sum(tallystream_ledger_open_rejects)
            or last_over_time((
              sum(last_over_time(tallystream_ledger_open_rejects[5m]))
              and sum(last_over_time(tallystream_ledger_open_rejects[1m]))
            )[1d:1m])
          ) > 0
        labels: { severity: warning }
        annotations:
          summary: Acknowledged records were rejected and are not billed.

      - alert: TallystreamKafkaDataLost
        expr: tallystream_kafka_expired_offsets_total + tallystream_kafka_skipped_offsets_total + tallystream_kafka_deleted_topics_total > 0
        labels: { severity: page }
        annotations:
          summary: Kafka messages were deleted or skipped, and may not be billed. Restarting the source clears this alert.

      - alert: TallystreamKafkaPartitionStopped
        expr: tallystream_kafka_blocked_partitions > 0 or tallystream_kafka_refused_topics > 0
        labels: { severity: page }
        annotations:
          summary: A Kafka partition or topic is not being read. The source's log has the cause.

      - alert: TallystreamKafkaLag
        # Kafka does not answer, the lag exceeds 5 minutes of reading, or a site is limited.
        expr: >
          tallystream_kafka_lag_offsets < 0
          or min_over_time(tallystream_kafka_lag_offsets[5m]) > on() group_left() sum(increase(tallystream_kafka_acknowledged_messages_total[5m]))
          or tallystream_kafka_deferred_sites > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Kafka messages have waited for more than 5 minutes.

      - alert: TallystreamKafkaSourceDown
        # A lost host's series becomes stale, so this uses its last value for a day.
        expr: time() - last_over_time(tallystream_kafka_status_time_seconds[1d]) > 120
        labels: { severity: page }
        annotations:
          summary: "The Kafka source on {{ $labels.instance }} has stopped writing its metrics file."
