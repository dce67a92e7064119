package io.tallystream.kafka;

import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.Metrics.Metric;

/** The counters of a source, which all its consumers share. */
final class SourceMetrics {
  final Metrics registry = new Metrics();
  final Metric acknowledgedMessages =
      registry.getMetric(
          "kafka_acknowledged_messages_total", "Acknowledged messages, repeated reads included.");
  final Metric undecodableMessages =
      registry.getMetric(
          "kafka_undecodable_messages_total",
          "Messages with a record that was sent to the reject output.");
  final Metric expiredOffsets =
      registry.getMetric(
          "kafka_expired_offsets_total", "Alarm: offsets deleted before the group committed them.");
  final Metric deletedTopics =
      registry.getMetric(
          "kafka_deleted_topics_total", "Alarm: topics deleted, with any unread messages.");
  final Metric skippedOffsets =
      registry.getMetric(
          "kafka_skipped_offsets_total", "Alarm: unread offsets that the group was moved past.");
  final Metric blockedPartitions =
      registry.getMetric(
          "kafka_blocked_partitions",
          "Alarm: partitions stopped at a corrupt batch, a missing id or the end of their admitted offsets.");
  final Metric refusedTopics =
      registry.getMetric(
          "kafka_refused_topics", "Alarm: topics that are not read until they are adopted.");
  final Metric deferredSites =
      registry.getMetric(
          "kafka_deferred_sites", "Sites whose records wait for a limit of the cluster.");
  final Metric rewinds =
      registry.getMetric(
          "kafka_history_rewinds_total", "Partitions read again after a fork or a restore.");
  final Metric statusTime =
      registry.getMetric("kafka_status_time_millis", "Time of these values since the Unix epoch.");
  final Metric truncations =
      registry.getMetric("kafka_log_truncations_total", "Times a broker lost the end of a log.");
  final Metric assignments =
      registry.getMetric("kafka_partition_assignments_total", "Partitions assigned by rebalances.");
  final Metric sessions =
      registry.getMetric(
          "kafka_consumer_starts_total", "Consumer starts from the committed offsets.");
  final Metric lagOffsets =
      registry.getMetric(
          "kafka_lag_offsets", "Offsets that the group has not committed; -1 if unknown.");
}
