-- The tables of one ledger at format 1, which format-2.sql extends. LedgerSchema fills the placeholders.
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
