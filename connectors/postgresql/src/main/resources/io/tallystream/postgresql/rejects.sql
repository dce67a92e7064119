-- Shows the columns that job upgrades have added to reject_chunks last.
CREATE OR REPLACE VIEW rejects AS
SELECT ${reject.decoded}, batch AS _batch, partition AS _partition${added.decoded}
FROM (SELECT batch, partition, ${reject.unnested}${added.unnested} FROM ${reject.checked} c WHERE batch <= (SELECT get_audited_batch())) rejected
WHERE (SELECT bool_and(CASE WHEN get_audited_batch() >= 0 THEN verify_rejects(shard) END) FROM generate_series(0, ${shardCount} - 1) shard);
