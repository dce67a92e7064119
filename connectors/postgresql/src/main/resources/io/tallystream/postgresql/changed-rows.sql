-- The body of the view changes and of find_changes. It has a row for each batch from its first on, so that a deleted one fails the queries that select it.
SELECT ${output.decoded}, h.batch AS _batch, p.partition AS _partition
FROM (SELECT generate_series(${firstBatch}, (SELECT get_visible_batch())) AS batch) h
CROSS JOIN partitions p
CROSS JOIN LATERAL (
  SELECT DISTINCT ON (${keys}) *
  FROM (
    SELECT precedence, ${output.unnested}
    FROM ${output.checked} c
    WHERE c.partition = p.partition AND precedence BETWEEN 2 * h.batch AND 2 * h.batch + 1
      AND CASE WHEN require_history(h.batch, (SELECT get_first_history_batch())) THEN verify_commit(p.partition, h.batch) END
  ) versions
  ORDER BY ${keys}, precedence DESC
) latest
WHERE (SELECT bool_and(CASE WHEN verify_partition_count() THEN verify_history_log(shard_index) END) FROM generate_series(0, ${shardCount} - 1) shard_index)
