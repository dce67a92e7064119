-- The objects of one ledger. LedgerSchema fills the placeholders from the job's schemas.
-- An array column fN holds field N of many rows: bytea[] for a string, otherwise bigint[].

CREATE TABLE shards (
  shard integer PRIMARY KEY,
  identity text NOT NULL,
  epoch bigint NOT NULL DEFAULT 0,
  generation bigint NOT NULL DEFAULT 0,
  published_batch bigint NOT NULL DEFAULT 0,
  plan_hash bigint NOT NULL DEFAULT 0,
  reseeding boolean NOT NULL DEFAULT false,
  -- The batch that ended the last reseed. The shard has no totals as of an earlier one.
  reseeded_batch bigint NOT NULL DEFAULT 0
);

-- While a shard is reseeding, only its seeded partitions have a row.
CREATE TABLE partitions (
  partition integer PRIMARY KEY,
  shard integer NOT NULL,
  snapshot_batch bigint NOT NULL,
  seed_hash bigint NOT NULL
);

CREATE TABLE commits (
  shard integer,
  batch bigint,
  partition integer,
  output_hash bigint NOT NULL,
  details bytea NOT NULL,
  history_bytes bigint NOT NULL,
  audit_bytes bigint NOT NULL,
  PRIMARY KEY (shard, batch, partition)
);

-- Among the chunks that have a key, the one with the highest precedence holds its total.
-- Precedence 2b is the rows of batch b, and 2b + 1 its final rows. The snapshot has 0, -1, -2 and so on.
CREATE TABLE total_chunks (
  partition integer,
  precedence bigint,
  row_count integer NOT NULL,
  ${output.definitions},
  PRIMARY KEY (partition, precedence)
) WITH (vacuum_truncate = false, toast.vacuum_truncate = false);

CREATE TABLE reject_chunks (
  shard integer,
  batch bigint,
  partition integer,
  ${reject.definitions},
  PRIMARY KEY (shard, batch, partition)
);

-- In both logs, end_offset is the total size of all batches up to this one.
CREATE TABLE history_log (
  shard integer,
  batch bigint,
  end_offset bigint NOT NULL,
  byte_count bigint NOT NULL,
  manifest bytea NOT NULL,
  PRIMARY KEY (shard, batch)
);

CREATE TABLE audit_log (
  shard integer,
  batch bigint,
  end_offset bigint NOT NULL,
  byte_count bigint NOT NULL,
  cut_time_millis bigint NOT NULL,
  record_count bigint NOT NULL,
  excluded_count bigint NOT NULL,
  conflict_count bigint NOT NULL,
  rejected_count bigint NOT NULL,
  -- The runs are empty except on shard 0.
  site_ids bigint[] NOT NULL,
  stream_ids bigint[] NOT NULL,
  first_sequences bigint[] NOT NULL,
  counts bigint[] NOT NULL,
  PRIMARY KEY (shard, batch)
);

-- ANALYZE would hash every element of the arrays for statistics that no plan uses. The default
-- compression, pglz, costs ten times as much as the rest of a write.
DO $$
DECLARE
  has_lz4 boolean := EXISTS (SELECT FROM pg_settings WHERE name = 'default_toast_compression' AND 'lz4' = ANY (enumvals));
  statement text;
BEGIN
  FOR statement IN
    SELECT format('ALTER TABLE %s ALTER %2$I SET STATISTICS 0, ALTER %2$I SET %s', attrelid::regclass, attname,
      CASE WHEN has_lz4 THEN 'COMPRESSION lz4' ELSE 'STORAGE EXTERNAL' END)
    FROM pg_attribute
    WHERE attrelid = ANY ('{total_chunks,reject_chunks,history_log,audit_log}'::regclass[]) AND attstorage = 'x'
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

CREATE FUNCTION decode_timestamp(millis bigint) RETURNS timestamptz
LANGUAGE sql STABLE PARALLEL SAFE
RETURN to_timestamp(millis / 1000) + millis % 1000 * interval '1 millisecond';

-- The text type cannot hold U+0000 or malformed UTF-8, so such a string is shown with octal escapes.
CREATE FUNCTION decode_string(bytes bytea) RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE
  WHEN encode(bytes, 'hex') ~ ('^(?:0[1-9a-f]|[1-7].|(?:c[2-9a-f]|d.|e0[ab].|e[1-9a-cef][89ab].|ed[89].'
    '|(?:f0[9ab]|f[1-3][89ab]|f48).[89ab].)[89ab].)*$')
  THEN convert_from(bytes, 'UTF8')
  ELSE encode(bytes, 'escape')
END;

-- The next four functions compute what io.tallystream.api.data.KeyHash does.
CREATE FUNCTION multiply_wrapping(a bigint, b bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE PARALLEL SAFE
RETURN (a::numeric * b + 2::numeric ^ 127 + 2::numeric ^ 63) % 2::numeric ^ 64 - 2::numeric ^ 63;

CREATE FUNCTION combine_hash(hash bigint, value bigint) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path FROM CURRENT AS $$
BEGIN
  hash := hash # value;
  hash := multiply_wrapping(hash # (hash::bit(64) >> 30)::bigint, x'BF58476D1CE4E5B9'::bigint);
  hash := multiply_wrapping(hash # (hash::bit(64) >> 27)::bigint, x'94D049BB133111EB'::bigint);
  RETURN hash # (hash::bit(64) >> 31)::bigint;
END $$;

CREATE FUNCTION combine_hash(hash bigint, value bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path FROM CURRENT AS $$
DECLARE
  word bigint := 0;
  tail_start integer := length(value) / 8 * 8;
BEGIN
  hash := combine_hash(hash, length(value)::bigint);
  FOR byte_index IN 0 .. length(value) - 1 LOOP
    IF byte_index >= tail_start THEN
      word := (word << 8) | get_byte(value, byte_index);
    ELSE
      word := word | (get_byte(value, byte_index)::bigint << (byte_index % 8 * 8));
      IF byte_index % 8 = 7 THEN
        hash := combine_hash(hash, word);
        word := 0;
      END IF;
    END IF;
  END LOOP;
  RETURN combine_hash(hash, word);
END $$;

CREATE FUNCTION select_partition(hash bigint) RETURNS integer
LANGUAGE sql IMMUTABLE PARALLEL SAFE
RETURN ((hash::bit(64) >> 32)::bigint * ${partitionCount}) >> 32;

-- Fails while the ledger is being rebuilt, so that no query sees partial totals.
CREATE FUNCTION get_visible_batch() RETURNS bigint
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path FROM CURRENT AS $$
DECLARE
  visible_batch bigint;
BEGIN
  SELECT min(published_batch) INTO visible_batch FROM shards
  HAVING NOT bool_or(reseeding) AND min(published_batch) >= max(reseeded_batch);
  IF NOT FOUND THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'the ledger is being rebuilt; retry later';
  END IF;
  RETURN visible_batch;
END $$;

CREATE VIEW status AS
SELECT get_visible_batch() AS visible_batch, max(epoch) AS epoch FROM shards;

-- OFFSET 0 keeps a subquery from being flattened, so that each partition is one index scan.
CREATE VIEW totals AS
SELECT ${output.decoded}, visible.batch AS _batch, p.partition AS _partition
FROM (SELECT get_visible_batch() AS batch OFFSET 0) visible
LEFT JOIN partitions p ON true
CROSS JOIN LATERAL (
  SELECT DISTINCT ON (${keys}) *
  FROM (
    SELECT precedence, ${output.unnested}
    FROM total_chunks c
    WHERE c.partition = p.partition AND precedence <= 2 * visible.batch + 1
      AND precedence NOT BETWEEN 1 AND 2 * p.snapshot_batch + 1
  ) versions
  ORDER BY ${keys}, precedence DESC
) latest
WHERE visible.batch >= 0;

CREATE FUNCTION find_totals(${lookup.parameters}) RETURNS SETOF totals
LANGUAGE sql STABLE SET search_path FROM CURRENT SET jit = off SET enable_seqscan = off AS $$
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
      JOIN total_chunks c USING (partition)
      CROSS JOIN LATERAL unnest(array_positions(c.f0, target.k0)) row_index
      WHERE p.partition = target.partition AND precedence <= 2 * target.batch + 1
        AND precedence NOT BETWEEN 1 AND 2 * p.snapshot_batch + 1
    ) versions
    WHERE ${lookup.conditions}
    ORDER BY ${keys}, precedence DESC
  ) latest
$$;

CREATE VIEW changes AS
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
    FROM total_chunks c
    WHERE c.partition = p.partition AND precedence BETWEEN 2 * h.batch AND 2 * h.batch + 1
  ) versions
  ORDER BY ${keys}, precedence DESC
) latest;

-- A batch that every shard has in its audit_log is visible.
CREATE VIEW manifests AS
SELECT batch,
  decode_timestamp(min(cut_time_millis)) AS cut_time,
  min(record_count) AS record_count,
  min(excluded_count) - sum(conflict_count)::bigint AS duplicate_count,
  sum(rejected_count)::bigint AS rejected_count,
  sum(conflict_count)::bigint AS conflict_count
FROM shards JOIN audit_log USING (shard)
GROUP BY batch
HAVING count(*) = ${shardCount};

CREATE VIEW manifest_runs AS
SELECT batch, unnest(site_ids) AS site_id, unnest(stream_ids) AS stream_id,
  unnest(first_sequences) AS first_sequence, unnest(counts) AS count
FROM audit_log JOIN manifests USING (batch)
WHERE shard = 0;

CREATE VIEW rejects AS
SELECT ${reject.decoded}, batch AS _batch, partition AS _partition
FROM (SELECT batch, partition, ${reject.unnested} FROM reject_chunks JOIN manifests USING (batch)) rejected;
