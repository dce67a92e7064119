-- What readers use. Replacing an object of an earlier format keeps its grants and the user's objects that depend on it.
-- No name of the schema is resolved at run time: SQL bodies are bound when they are created, and PL/pgSQL bodies use only pg_catalog.
-- Each view ends with a condition without columns, which runs first even if the tables are empty.

CREATE OR REPLACE FUNCTION decode_timestamp(millis bigint) RETURNS timestamptz
LANGUAGE sql STABLE PARALLEL SAFE
RETURN to_timestamp(millis / 1000) + millis % 1000 * interval '1 millisecond';

-- The text type cannot hold U+0000 or malformed UTF-8, so such a string is shown with octal escapes.
CREATE OR REPLACE FUNCTION decode_string(bytes bytea) RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE
  WHEN encode(bytes, 'hex') ~ ('^(?:0[1-9a-f]|[1-7].|(?:c[2-9a-f]|d.|e0[ab].|e[1-9a-cef][89ab].|ed[89].'
    '|(?:f0[9ab]|f[1-3][89ab]|f48).[89ab].)[89ab].)*$')
  THEN convert_from(bytes, 'UTF8')
  ELSE encode(bytes, 'escape')
END;

-- Another encoding also lacks some valid characters.
DO $$
BEGIN
  IF getdatabaseencoding() NOT IN ('UTF8', 'SQL_ASCII') THEN
    CREATE OR REPLACE FUNCTION decode_string(bytes bytea) RETURNS text
    LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $body$
    BEGIN
      RETURN convert_from(bytes, 'UTF8');
    EXCEPTION WHEN data_exception THEN
      RETURN encode(bytes, 'escape');
    END $body$;
  END IF;
END $$;

-- The next five functions compute what io.tallystream.api.data.KeyHash does.
CREATE OR REPLACE FUNCTION multiply_wrapping(a bigint, b bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE PARALLEL SAFE
RETURN (a::numeric * b + 2::numeric ^ 127 + 2::numeric ^ 63) % 2::numeric ^ 64 - 2::numeric ^ 63;

CREATE OR REPLACE FUNCTION xor_shift(value bigint, bit_count integer) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN value # (value::bit(64) >> bit_count)::bigint;
END $$;

CREATE OR REPLACE FUNCTION combine_hash(hash bigint, value bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE
RETURN xor_shift(multiply_wrapping(xor_shift(multiply_wrapping(xor_shift(hash # value, 30),
  x'BF58476D1CE4E5B9'::bigint), 27), x'94D049BB133111EB'::bigint), 31);

-- Whole words are little-endian, and the last, partial one is big-endian.
CREATE OR REPLACE FUNCTION combine_hash(hash bigint, value bytea) RETURNS bigint
LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE
RETURN (
  WITH RECURSIVE steps(word_start, state) AS (
    SELECT 0, combine_hash(hash, length(value)::bigint)
    UNION ALL
    SELECT word_start + 8, combine_hash(state, (
      SELECT coalesce(bit_or(get_byte(value, byte_index)::bigint
        << 8 * CASE WHEN word_start + 8 <= length(value) THEN byte_index - word_start ELSE length(value) - 1 - byte_index END), 0)
      FROM generate_series(word_start, least(word_start + 8, length(value)) - 1) byte_index))
    FROM steps WHERE word_start <= length(value))
  SELECT state FROM steps WHERE word_start > length(value));

CREATE OR REPLACE FUNCTION select_partition(hash bigint) RETURNS integer
LANGUAGE sql IMMUTABLE PARALLEL SAFE
RETURN ((hash::bit(64) >> 32)::bigint * ${partitionCount}) >> 32;

CREATE OR REPLACE FUNCTION raise_unavailable(cause text) RETURNS bigint
LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE object_not_in_prerequisite_state USING MESSAGE = cause;
END $$;

CREATE OR REPLACE FUNCTION require_intact(intact boolean, subject text) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF intact THEN
    RETURN true;
  END IF;
  RAISE data_corrupted USING MESSAGE = format('rows of %s are missing or damaged; the running cluster will rebuild the ledger', subject);
END $$;

-- The next three functions compare chunks with the digests that format-3.sql explains.
CREATE OR REPLACE FUNCTION verify_partition(target integer) RETURNS boolean
LANGUAGE sql STABLE STRICT PARALLEL SAFE
RETURN require_intact((
  SELECT bool_and(s.reseeding OR (p.base_digest # coalesce(c.cumulative_digest, 0)
    = digest_snapshot(target) # digest_deltas(target, p.snapshot_batch + 1, s.published_batch)))
  FROM shards s
  LEFT JOIN partitions p ON p.partition = target
  LEFT JOIN LATERAL (
    SELECT cumulative_digest FROM commits WHERE shard = s.shard AND batch = s.published_batch AND partition = target OFFSET 0) c ON true
  WHERE s.shard = target % ${shardCount}), 'partition=' || target);

CREATE OR REPLACE FUNCTION verify_commit(target integer, target_batch bigint) RETURNS boolean
LANGUAGE sql STABLE STRICT PARALLEL SAFE
RETURN require_intact((
  SELECT bool_and(delta_digest = digest_deltas(target, target_batch, target_batch) AND reject_digest = digest_rejects(target, target_batch))
  FROM commits WHERE shard = target % ${shardCount} AND batch = target_batch AND partition = target),
  'partition=' || target || ' batch=' || target_batch);

CREATE OR REPLACE FUNCTION verify_rejects(target_shard integer) RETURNS boolean
LANGUAGE sql STABLE STRICT PARALLEL SAFE
RETURN require_intact((
  SELECT bool_and(reject_digest = (
    SELECT coalesce(bit_xor(hash_chunk(checksums)), 0) FROM reject_chunks WHERE shard = target_shard AND batch <= published_batch))
  FROM shards WHERE shard = target_shard), 'the rejects of shard=' || target_shard);

-- Since the last reseed, a log has every batch from its first to the published one.
CREATE OR REPLACE FUNCTION verify_batch_range(target_shard integer, first_batch bigint, batch_count bigint, table_name text) RETURNS boolean
LANGUAGE sql STABLE PARALLEL SAFE
RETURN require_intact((
  SELECT bool_and(reseeding OR batch_count = published_batch - coalesce(first_batch - 1, reseeded_batch))
  FROM shards WHERE shard = target_shard), 'the table ' || table_name);

-- The filter on byte_count rules out an index-only scan.
CREATE OR REPLACE FUNCTION verify_history_log(target_shard integer) RETURNS boolean
LANGUAGE sql STABLE STRICT PARALLEL SAFE
RETURN (
  SELECT verify_batch_range(target_shard, min(batch), count(*), 'history_log') FROM history_log
  WHERE shard = target_shard AND batch > (SELECT max(reseeded_batch) FROM shards WHERE shard = target_shard) AND byte_count > 0);

CREATE OR REPLACE FUNCTION verify_audit_log(target_shard integer) RETURNS boolean
LANGUAGE sql STABLE STRICT PARALLEL SAFE
RETURN (
  SELECT require_intact(
    coalesce(bit_xor(${audit.rowDigest}), 0) = (SELECT max(audit_digest) FROM shards WHERE shard = target_shard), 'the table audit_log')
  FROM audit_log WHERE shard = target_shard);

-- The definition of feature level 4, which visible-batch.sql replaces.
CREATE OR REPLACE FUNCTION get_visible_batch() RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE
RETURN (
  SELECT coalesce(
    raise_unavailable(CASE
      WHEN count(*) <> ${shardCount} OR bool_or(reseeding) OR min(published_batch) < max(reseeded_batch)
        THEN 'the ledger is being rebuilt; retry later'
      WHEN count(*) FILTER (WHERE confirmed_instance_id = (SELECT get_instance_id()) AND lease_end_time > CASE
            WHEN current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN now()
            ELSE statement_timestamp()
          END) <> ${shardCount}
          AND current_setting('tallystream.allow_unconfirmed', true) IS DISTINCT FROM 'on'
        THEN 'the cluster has not confirmed that this server has the latest totals; retry once it is running,'
          ' or accept possibly old totals with SET tallystream.allow_unconfirmed = on'
    END),
    min(published_batch))
  FROM shards);

-- Also fails until the manifests and rejects from before a rebuild are back.
CREATE OR REPLACE FUNCTION get_audited_batch() RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE
RETURN (
  SELECT coalesce(
    raise_unavailable(CASE WHEN max(missing_audit_batch) > 0 THEN 'the manifests and rejects are being rebuilt; retry later' END),
    get_visible_batch())
  FROM shards);

-- The filter rules out an index-only scan, which would count the rows of a zeroed page.
CREATE OR REPLACE FUNCTION verify_partition_count() RETURNS boolean
LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE WHEN get_visible_batch() >= 0
  THEN require_intact((SELECT count(*) = ${partitionCount} FROM partitions WHERE snapshot_batch >= 0), 'the table partitions') END;

CREATE OR REPLACE FUNCTION verify_manifests() RETURNS boolean
LANGUAGE sql STABLE PARALLEL SAFE
RETURN (SELECT bool_and(CASE WHEN get_audited_batch() >= 0 THEN verify_audit_log(shard_index) END) FROM generate_series(0, ${shardCount} - 1) shard_index);

CREATE OR REPLACE VIEW status AS
SELECT get_visible_batch() AS visible_batch, max(epoch) AS epoch FROM shards;

-- OFFSET 0 keeps a subquery from being flattened, so that each partition is one index scan.
CREATE OR REPLACE VIEW totals AS
SELECT ${output.decoded}, visible.batch AS _batch, p.partition AS _partition
FROM (SELECT get_visible_batch() AS batch OFFSET 0) visible
LEFT JOIN partitions p ON true
CROSS JOIN LATERAL (
  SELECT DISTINCT ON (${keys}) *
  FROM (
    SELECT precedence, ${output.unnested}
    FROM ${output.checked} c
    WHERE c.partition = p.partition AND precedence <= 2 * visible.batch + 1
      AND precedence NOT BETWEEN 1 AND 2 * p.snapshot_batch + 1 AND verify_partition(p.partition)
  ) versions
  ORDER BY ${keys}, precedence DESC
) latest
WHERE (SELECT verify_partition_count());

CREATE OR REPLACE VIEW changes AS
SELECT ${output.decoded}, h.batch AS _batch, p.partition AS _partition
FROM (
  SELECT batch FROM history_log
  WHERE shard = 0 AND batch <= (SELECT get_visible_batch())
    AND (SELECT count(*) FROM shards s JOIN history_log other USING (shard) WHERE other.batch = history_log.batch) = ${shardCount}
) h
CROSS JOIN partitions p
CROSS JOIN LATERAL (
  SELECT DISTINCT ON (${keys}) *
  FROM (
    SELECT precedence, ${output.unnested}
    FROM ${output.checked} c
    WHERE c.partition = p.partition AND precedence BETWEEN 2 * h.batch AND 2 * h.batch + 1
      AND verify_commit(p.partition, h.batch)
  ) versions
  ORDER BY ${keys}, precedence DESC
) latest
WHERE (SELECT bool_and(CASE WHEN verify_partition_count() THEN verify_history_log(shard_index) END) FROM generate_series(0, ${shardCount} - 1) shard_index);

-- A batch that every shard has in its audit_log is visible.
CREATE OR REPLACE VIEW manifests AS
SELECT batch,
  decode_timestamp(min(cut_time_millis)) AS cut_time,
  min(record_count) AS record_count,
  min(excluded_count) - sum(conflict_count)::bigint AS duplicate_count,
  sum(rejected_count)::bigint AS rejected_count,
  sum(conflict_count)::bigint AS conflict_count
FROM shards JOIN audit_log USING (shard)
WHERE (SELECT verify_manifests())
GROUP BY batch
HAVING count(*) = ${shardCount};

CREATE OR REPLACE VIEW manifest_runs AS
SELECT batch, unnest(site_ids) AS site_id, unnest(stream_ids) AS stream_id,
  unnest(first_sequences) AS first_sequence, unnest(counts) AS count
FROM (
  SELECT batch, CASE WHEN ${audit.runCheck} THEN site_ids END AS site_ids, stream_ids, first_sequences, counts
  FROM audit_log WHERE shard = 0
) checked JOIN manifests USING (batch)
WHERE (SELECT verify_manifests());

-- The driver splits no statement after BEGIN ATOMIC, so this one is last.
CREATE OR REPLACE FUNCTION find_totals(${lookup.parameters}) RETURNS SETOF totals
LANGUAGE sql STABLE SET jit = off SET enable_seqscan = off
BEGIN ATOMIC
  WITH target AS MATERIALIZED (
    SELECT get_visible_batch() AS batch, select_partition(${lookup.hash}) AS partition, ${lookup.encoded}
  )
  SELECT ${output.decoded}, target.batch, target.partition
  FROM target
  CROSS JOIN LATERAL (
    SELECT DISTINCT ON (${keys}) *
    FROM (
      SELECT precedence, ${output.subscripted}
      FROM partitions p
      JOIN ${output.checked} c USING (partition)
      CROSS JOIN LATERAL unnest(array_positions(c.f0, target.k0)) row_index
      WHERE p.partition = target.partition AND precedence <= 2 * target.batch + 1
        AND precedence NOT BETWEEN 1 AND 2 * p.snapshot_batch + 1 AND verify_partition(target.partition)
    ) versions
    WHERE ${lookup.conditions}
    ORDER BY ${keys}, precedence DESC
  ) latest;
END
