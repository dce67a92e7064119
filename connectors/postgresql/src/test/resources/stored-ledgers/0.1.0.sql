SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE SCHEMA tally;
CREATE FUNCTION tally.combine_hash(hash bigint, value bytea) RETURNS bigint
    LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE
    SET search_path TO 'tally'
    AS $$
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
CREATE FUNCTION tally.combine_hash(hash bigint, value bigint) RETURNS bigint
    LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE
    SET search_path TO 'tally'
    AS $$
BEGIN
  hash := hash # value;
  hash := multiply_wrapping(hash # (hash::bit(64) >> 30)::bigint, x'BF58476D1CE4E5B9'::bigint);
  hash := multiply_wrapping(hash # (hash::bit(64) >> 27)::bigint, x'94D049BB133111EB'::bigint);
  RETURN hash # (hash::bit(64) >> 31)::bigint;
END $$;
CREATE FUNCTION tally.decode_string(bytes bytea) RETURNS text
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN CASE WHEN (encode(bytes, 'hex'::text) ~ '^(?:0[1-9a-f]|[1-7].|(?:c[2-9a-f]|d.|e0[ab].|e[1-9a-cef][89ab].|ed[89].|(?:f0[9ab]|f[1-3][89ab]|f48).[89ab].)[89ab].)*$'::text) THEN convert_from(bytes, 'UTF8'::name) ELSE encode(bytes, 'escape'::text) END;
CREATE FUNCTION tally.decode_timestamp(millis bigint) RETURNS timestamp with time zone
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN (to_timestamp(((millis / 1000))::double precision) + (((millis % (1000)::bigint))::double precision * '00:00:00.001'::interval));
CREATE FUNCTION tally.get_visible_batch() RETURNS bigint
    LANGUAGE plpgsql STABLE PARALLEL SAFE
    SET search_path TO 'tally'
    AS $$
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
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE tally.partitions (
    partition integer NOT NULL,
    shard integer NOT NULL,
    snapshot_batch bigint NOT NULL,
    seed_hash bigint NOT NULL
);
CREATE TABLE tally.total_chunks (
    partition integer NOT NULL,
    precedence bigint NOT NULL,
    row_count integer NOT NULL,
    f0 bigint[] NOT NULL,
    f1 bigint[] NOT NULL,
    f2 bytea[] NOT NULL,
    f3 bigint[] NOT NULL,
    f4 bigint[] NOT NULL
)
WITH (vacuum_truncate='false', toast.vacuum_truncate='false');
ALTER TABLE ONLY tally.total_chunks ALTER COLUMN f0 SET STATISTICS 0;
ALTER TABLE ONLY tally.total_chunks ALTER COLUMN f0 SET COMPRESSION lz4;
ALTER TABLE ONLY tally.total_chunks ALTER COLUMN f1 SET STATISTICS 0;
ALTER TABLE ONLY tally.total_chunks ALTER COLUMN f1 SET COMPRESSION lz4;
ALTER TABLE ONLY tally.total_chunks ALTER COLUMN f2 SET STATISTICS 0;
ALTER TABLE ONLY tally.total_chunks ALTER COLUMN f2 SET COMPRESSION lz4;
ALTER TABLE ONLY tally.total_chunks ALTER COLUMN f3 SET STATISTICS 0;
ALTER TABLE ONLY tally.total_chunks ALTER COLUMN f3 SET COMPRESSION lz4;
ALTER TABLE ONLY tally.total_chunks ALTER COLUMN f4 SET STATISTICS 0;
ALTER TABLE ONLY tally.total_chunks ALTER COLUMN f4 SET COMPRESSION lz4;
CREATE VIEW tally.totals AS
 SELECT substr((latest.f0)::text, 2) AS subscriber_id,
    ('1970-01-01'::date + (latest.f1)::integer) AS period,
    tally.decode_string(latest.f2) AS tariff,
    tally.decode_timestamp(latest.f3) AS last_time,
    latest.f4 AS total,
    visible.batch AS _batch,
    p.partition AS _partition
   FROM ((( SELECT tally.get_visible_batch() AS batch
         OFFSET 0) visible
     LEFT JOIN tally.partitions p ON (true))
     CROSS JOIN LATERAL ( SELECT DISTINCT ON (versions.f0, versions.f1) versions.precedence,
            versions.f0,
            versions.f1,
            versions.f2,
            versions.f3,
            versions.f4
           FROM ( SELECT c.precedence,
                    unnest(c.f0) AS f0,
                    unnest(c.f1) AS f1,
                    unnest(c.f2) AS f2,
                    unnest(c.f3) AS f3,
                    unnest(c.f4) AS f4
                   FROM tally.total_chunks c
                  WHERE ((c.partition = p.partition) AND (c.precedence <= ((2 * visible.batch) + 1)) AND ((c.precedence < 1) OR (c.precedence > ((2 * p.snapshot_batch) + 1))))) versions
          ORDER BY versions.f0, versions.f1, versions.precedence DESC) latest)
  WHERE (visible.batch >= 0);
CREATE FUNCTION tally.find_totals(text) RETURNS SETOF tally.totals
    LANGUAGE sql STABLE
    SET search_path TO 'tally'
    SET jit TO 'off'
    SET enable_seqscan TO 'off'
    AS $_$
  WITH target AS MATERIALIZED (
    SELECT get_visible_batch() AS batch, select_partition(combine_hash((-7046029254386353131)::bigint, ('1' || substring($1 FROM '^[0-9]{1,18}$'))::bigint)) AS partition, ('1' || substring($1 FROM '^[0-9]{1,18}$'))::bigint AS k0
  )
  SELECT substr(f0::text, 2) AS "subscriber_id", date '1970-01-01' + f1::integer AS "period", decode_string(f2) AS "tariff", decode_timestamp(f3) AS "last_time", f4 AS "total", target.batch, target.partition
  FROM target
  CROSS JOIN LATERAL (
    SELECT DISTINCT ON (f0, f1) *
    FROM (
      SELECT precedence, f0[row_index] AS f0, f1[row_index] AS f1, f2[row_index] AS f2, f3[row_index] AS f3, f4[row_index] AS f4
      FROM partitions p
      JOIN total_chunks c USING (partition)
      CROSS JOIN LATERAL unnest(array_positions(c.f0, target.k0)) row_index
      WHERE p.partition = target.partition AND precedence <= 2 * target.batch + 1
        AND precedence NOT BETWEEN 1 AND 2 * p.snapshot_batch + 1
    ) versions
    WHERE f0 = target.k0
    ORDER BY f0, f1, precedence DESC
  ) latest
$_$;
CREATE FUNCTION tally.multiply_wrapping(a bigint, b bigint) RETURNS bigint
    LANGUAGE sql IMMUTABLE PARALLEL SAFE
    RETURN ((((((a)::numeric * (b)::numeric) + ((2)::numeric ^ (127)::numeric)) + ((2)::numeric ^ (63)::numeric)) % ((2)::numeric ^ (64)::numeric)) - ((2)::numeric ^ (63)::numeric));
CREATE FUNCTION tally.select_partition(hash bigint) RETURNS integer
    LANGUAGE sql IMMUTABLE PARALLEL SAFE
    RETURN (((((hash)::bit(64) >> 32))::bigint * 2) >> 32);
CREATE TABLE tally.audit_log (
    shard integer NOT NULL,
    batch bigint NOT NULL,
    end_offset bigint NOT NULL,
    byte_count bigint NOT NULL,
    cut_time_millis bigint NOT NULL,
    record_count bigint NOT NULL,
    excluded_count bigint NOT NULL,
    conflict_count bigint NOT NULL,
    rejected_count bigint NOT NULL,
    site_ids bigint[] NOT NULL,
    stream_ids bigint[] NOT NULL,
    first_sequences bigint[] NOT NULL,
    counts bigint[] NOT NULL
);
ALTER TABLE ONLY tally.audit_log ALTER COLUMN site_ids SET STATISTICS 0;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN site_ids SET COMPRESSION lz4;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN stream_ids SET STATISTICS 0;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN stream_ids SET COMPRESSION lz4;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN first_sequences SET STATISTICS 0;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN first_sequences SET COMPRESSION lz4;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN counts SET STATISTICS 0;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN counts SET COMPRESSION lz4;
CREATE TABLE tally.history_log (
    shard integer NOT NULL,
    batch bigint NOT NULL,
    end_offset bigint NOT NULL,
    byte_count bigint NOT NULL,
    manifest bytea NOT NULL
);
ALTER TABLE ONLY tally.history_log ALTER COLUMN manifest SET STATISTICS 0;
ALTER TABLE ONLY tally.history_log ALTER COLUMN manifest SET COMPRESSION lz4;
CREATE TABLE tally.shards (
    shard integer NOT NULL,
    identity text NOT NULL,
    epoch bigint DEFAULT 0 NOT NULL,
    generation bigint DEFAULT 0 NOT NULL,
    published_batch bigint DEFAULT 0 NOT NULL,
    plan_hash bigint DEFAULT 0 NOT NULL,
    reseeding boolean DEFAULT false NOT NULL,
    reseeded_batch bigint DEFAULT 0 NOT NULL
);
CREATE VIEW tally.changes AS
 SELECT substr((latest.f0)::text, 2) AS subscriber_id,
    ('1970-01-01'::date + (latest.f1)::integer) AS period,
    tally.decode_string(latest.f2) AS tariff,
    tally.decode_timestamp(latest.f3) AS last_time,
    latest.f4 AS total,
    h.batch AS _batch,
    p.partition AS _partition
   FROM ((( SELECT history_log.batch
           FROM tally.history_log
          WHERE ((history_log.shard = 0) AND (history_log.batch <= ( SELECT tally.get_visible_batch() AS get_visible_batch)) AND (( SELECT count(*) AS count
                   FROM (tally.shards s
                     JOIN tally.history_log other USING (shard))
                  WHERE (other.batch = history_log.batch)) = 1))) h
     CROSS JOIN tally.partitions p)
     CROSS JOIN LATERAL ( SELECT DISTINCT ON (versions.f0, versions.f1) versions.precedence,
            versions.f0,
            versions.f1,
            versions.f2,
            versions.f3,
            versions.f4
           FROM ( SELECT c.precedence,
                    unnest(c.f0) AS f0,
                    unnest(c.f1) AS f1,
                    unnest(c.f2) AS f2,
                    unnest(c.f3) AS f3,
                    unnest(c.f4) AS f4
                   FROM tally.total_chunks c
                  WHERE ((c.partition = p.partition) AND ((c.precedence >= (2 * h.batch)) AND (c.precedence <= ((2 * h.batch) + 1))))) versions
          ORDER BY versions.f0, versions.f1, versions.precedence DESC) latest);
CREATE TABLE tally.commits (
    shard integer NOT NULL,
    batch bigint NOT NULL,
    partition integer NOT NULL,
    output_hash bigint NOT NULL,
    details bytea NOT NULL,
    history_bytes bigint NOT NULL,
    audit_bytes bigint NOT NULL
);
CREATE VIEW tally.manifests AS
 SELECT audit_log.batch,
    tally.decode_timestamp(min(audit_log.cut_time_millis)) AS cut_time,
    min(audit_log.record_count) AS record_count,
    (min(audit_log.excluded_count) - (sum(audit_log.conflict_count))::bigint) AS duplicate_count,
    (sum(audit_log.rejected_count))::bigint AS rejected_count,
    (sum(audit_log.conflict_count))::bigint AS conflict_count
   FROM (tally.shards
     JOIN tally.audit_log USING (shard))
  GROUP BY audit_log.batch
 HAVING (count(*) = 1);
CREATE VIEW tally.manifest_runs AS
 SELECT audit_log.batch,
    unnest(audit_log.site_ids) AS site_id,
    unnest(audit_log.stream_ids) AS stream_id,
    unnest(audit_log.first_sequences) AS first_sequence,
    unnest(audit_log.counts) AS count
   FROM (tally.audit_log
     JOIN tally.manifests USING (batch))
  WHERE (audit_log.shard = 0);
CREATE TABLE tally.reject_chunks (
    shard integer NOT NULL,
    batch bigint NOT NULL,
    partition integer NOT NULL,
    f0 bigint[] NOT NULL,
    f1 bigint[] NOT NULL,
    f2 bigint[] NOT NULL,
    f3 bigint[] NOT NULL,
    f4 bytea[] NOT NULL
);
ALTER TABLE ONLY tally.reject_chunks ALTER COLUMN f0 SET STATISTICS 0;
ALTER TABLE ONLY tally.reject_chunks ALTER COLUMN f0 SET COMPRESSION lz4;
ALTER TABLE ONLY tally.reject_chunks ALTER COLUMN f1 SET STATISTICS 0;
ALTER TABLE ONLY tally.reject_chunks ALTER COLUMN f1 SET COMPRESSION lz4;
ALTER TABLE ONLY tally.reject_chunks ALTER COLUMN f2 SET STATISTICS 0;
ALTER TABLE ONLY tally.reject_chunks ALTER COLUMN f2 SET COMPRESSION lz4;
ALTER TABLE ONLY tally.reject_chunks ALTER COLUMN f3 SET STATISTICS 0;
ALTER TABLE ONLY tally.reject_chunks ALTER COLUMN f3 SET COMPRESSION lz4;
ALTER TABLE ONLY tally.reject_chunks ALTER COLUMN f4 SET STATISTICS 0;
ALTER TABLE ONLY tally.reject_chunks ALTER COLUMN f4 SET COMPRESSION lz4;
CREATE VIEW tally.rejects AS
 SELECT rejected.f0 AS site_id,
    rejected.f1 AS stream_id,
    rejected.f2 AS sequence,
    rejected.f3 AS volume,
    tally.decode_string(rejected.f4) AS reason,
    rejected.batch AS _batch,
    rejected.partition AS _partition
   FROM ( SELECT reject_chunks.batch,
            reject_chunks.partition,
            unnest(reject_chunks.f0) AS f0,
            unnest(reject_chunks.f1) AS f1,
            unnest(reject_chunks.f2) AS f2,
            unnest(reject_chunks.f3) AS f3,
            unnest(reject_chunks.f4) AS f4
           FROM (tally.reject_chunks
             JOIN tally.manifests USING (batch))) rejected;
CREATE VIEW tally.status AS
 SELECT tally.get_visible_batch() AS visible_batch,
    max(shards.epoch) AS epoch
   FROM tally.shards;
INSERT INTO tally.audit_log VALUES (0, 1, 336, 336, 1000, 10, 3, 1, 2, '{7}', '{9223372036854775807}', '{10}', '{10}');
INSERT INTO tally.audit_log VALUES (0, 2, 672, 336, 2000, 10, 3, 1, 2, '{7}', '{9223372036854775807}', '{20}', '{10}');
INSERT INTO tally.audit_log VALUES (0, 3, 1008, 336, 3000, 10, 3, 1, 2, '{7}', '{9223372036854775807}', '{30}', '{10}');
INSERT INTO tally.commits VALUES (0, 1, 0, -9223372036854775798, '\x64657461696c730031', 313, 144);
INSERT INTO tally.commits VALUES (0, 1, 1, -9223372036854775797, '\x64657461696c730031', 492, 0);
INSERT INTO tally.commits VALUES (0, 2, 0, -9223372036854775788, '\x64657461696c730032', 454, 144);
INSERT INTO tally.commits VALUES (0, 2, 1, -9223372036854775787, '\x64657461696c730032', 451, 0);
INSERT INTO tally.commits VALUES (0, 3, 0, -9223372036854775778, '\x64657461696c730033', 495, 144);
INSERT INTO tally.commits VALUES (0, 3, 1, -9223372036854775777, '\x64657461696c730033', 310, 0);
INSERT INTO tally.commits VALUES (0, 4, 0, -9223372036854775768, '\x64657461696c730034', 636, 144);
INSERT INTO tally.commits VALUES (0, 4, 1, -9223372036854775767, '\x64657461696c730034', 169, 0);
INSERT INTO tally.history_log VALUES (0, 1, 975, 975, '\x6d616e69666573740031');
INSERT INTO tally.history_log VALUES (0, 2, 2050, 1075, '\x6d616e69666573740032');
INSERT INTO tally.history_log VALUES (0, 3, 3025, 975, '\x6d616e69666573740033');
INSERT INTO tally.partitions VALUES (0, 0, 2, 0);
INSERT INTO tally.partitions VALUES (1, 0, 2, 0);
INSERT INTO tally.reject_chunks VALUES (0, 1, 0, '{7}', '{1}', '{1}', '{-1}', '{"\\x6e65676174697665"}');
INSERT INTO tally.reject_chunks VALUES (0, 2, 0, '{7}', '{1}', '{2}', '{-2}', '{"\\x6e65676174697665"}');
INSERT INTO tally.reject_chunks VALUES (0, 3, 0, '{7}', '{1}', '{3}', '{-3}', '{"\\x6e65676174697665"}');
INSERT INTO tally.reject_chunks VALUES (0, 4, 0, '{7}', '{1}', '{4}', '{-4}', '{"\\x6e65676174697665"}');
INSERT INTO tally.shards VALUES (0, 'format=1 cluster=stored shard=0/1 partitions=2 keyFields=2 fields=[subscriber_id:DIGITS, period:DATE, tariff:STRING, last_time:TIMESTAMP, total:INTEGER] partitionFields=1 inputFields=[volume:INTEGER]', 3, 1, 3, -3, false, 0);
INSERT INTO tally.total_chunks VALUES (1, 2, 2, '{102,103}', '{20089,20089}', '{"\\x436166c3a9","\\x436166c3a9"}', '{1,1}', '{102,103}');
INSERT INTO tally.total_chunks VALUES (1, 3, 1, '{101}', '{20089}', '{"\\x436166c3a9"}', '{1}', '{101}');
INSERT INTO tally.total_chunks VALUES (0, 4, 1, '{104}', '{20089}', '{"\\x436166c3a9"}', '{2}', '{204}');
INSERT INTO tally.total_chunks VALUES (1, 4, 1, '{103}', '{20089}', '{"\\x436166c3a9"}', '{2}', '{203}');
INSERT INTO tally.total_chunks VALUES (1, 5, 1, '{102}', '{20089}', '{"\\x436166c3a9"}', '{2}', '{202}');
INSERT INTO tally.total_chunks VALUES (0, 6, 2, '{104,105}', '{20089,20089}', '{"\\x436166c3a9","\\x436166c3a9"}', '{3,3}', '{304,305}');
INSERT INTO tally.total_chunks VALUES (1, 7, 1, '{103}', '{20089}', '{"\\x436166c3a9"}', '{3}', '{303}');
INSERT INTO tally.total_chunks VALUES (0, 0, 1, '{104}', '{20089}', '{"\\x436166c3a9"}', '{2}', '{204}');
INSERT INTO tally.total_chunks VALUES (1, 0, 3, '{102,103,101}', '{20089,20089,20089}', '{"\\x436166c3a9","\\x436166c3a9","\\x436166c3a9"}', '{2,2,1}', '{202,203,101}');
INSERT INTO tally.total_chunks VALUES (0, 8, 2, '{105,106}', '{20089,20089}', '{"\\x436166c3a9","\\x436166c3a9"}', '{4,4}', '{405,406}');
INSERT INTO tally.total_chunks VALUES (0, 9, 1, '{104}', '{20089}', '{"\\x436166c3a9"}', '{4}', '{404}');
ALTER TABLE ONLY tally.audit_log
    ADD CONSTRAINT audit_log_pkey PRIMARY KEY (shard, batch);
ALTER TABLE ONLY tally.commits
    ADD CONSTRAINT commits_pkey PRIMARY KEY (shard, batch, partition);
ALTER TABLE ONLY tally.history_log
    ADD CONSTRAINT history_log_pkey PRIMARY KEY (shard, batch);
ALTER TABLE ONLY tally.partitions
    ADD CONSTRAINT partitions_pkey PRIMARY KEY (partition);
ALTER TABLE ONLY tally.reject_chunks
    ADD CONSTRAINT reject_chunks_pkey PRIMARY KEY (shard, batch, partition);
ALTER TABLE ONLY tally.shards
    ADD CONSTRAINT shards_pkey PRIMARY KEY (shard);
ALTER TABLE ONLY tally.total_chunks
    ADD CONSTRAINT total_chunks_pkey PRIMARY KEY (partition, precedence);
