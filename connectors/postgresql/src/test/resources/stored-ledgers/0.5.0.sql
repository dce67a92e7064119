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
CREATE FUNCTION tally.multiply_wrapping(a bigint, b bigint) RETURNS bigint
    LANGUAGE sql IMMUTABLE PARALLEL SAFE
    RETURN ((((((a)::numeric * (b)::numeric) + ((2)::numeric ^ (127)::numeric)) + ((2)::numeric ^ (63)::numeric)) % ((2)::numeric ^ (64)::numeric)) - ((2)::numeric ^ (63)::numeric));
CREATE FUNCTION tally.xor_shift(value bigint, bit_count integer) RETURNS bigint
    LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN value # (value::bit(64) >> bit_count)::bigint;
END $$;
CREATE FUNCTION tally.combine_hash(hash bigint, value bigint) RETURNS bigint
    LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE
    RETURN tally.xor_shift(tally.multiply_wrapping(tally.xor_shift(tally.multiply_wrapping(tally.xor_shift((hash # value), 30), ('1011111101011000010001110110110100011100111001001110010110111001'::"bit")::bigint), 27), ('1001010011010000010010011011101100010011001100010001000111101011'::"bit")::bigint), 31);
CREATE FUNCTION tally.combine_hash(hash bigint, value bytea) RETURNS bigint
    LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE
    RETURN (WITH RECURSIVE steps(word_start, state) AS (SELECT 0 AS "?column?", tally.combine_hash(combine_hash.hash, (length(combine_hash.value))::bigint) AS combine_hash UNION ALL SELECT (steps_1.word_start + 8), tally.combine_hash(steps_1.state, (SELECT COALESCE(bit_or(((get_byte(combine_hash.value, byte_index.byte_index))::bigint << (8 * CASE WHEN ((steps_1.word_start + 8) <= length(combine_hash.value)) THEN (byte_index.byte_index - steps_1.word_start) ELSE ((length(combine_hash.value) - 1) - byte_index.byte_index) END))), (0)::bigint) AS "coalesce" FROM generate_series(steps_1.word_start, (LEAST((steps_1.word_start + 8), length(combine_hash.value)) - 1)) byte_index(byte_index))) AS combine_hash FROM steps steps_1 WHERE (steps_1.word_start <= length(combine_hash.value))) SELECT steps.state FROM steps WHERE (steps.word_start > length(combine_hash.value)));
CREATE FUNCTION tally.decode_string(bytes bytea) RETURNS text
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN CASE WHEN (encode(bytes, 'hex'::text) ~ '^(?:0[1-9a-f]|[1-7].|(?:c[2-9a-f]|d.|e0[ab].|e[1-9a-cef][89ab].|ed[89].|(?:f0[9ab]|f[1-3][89ab]|f48).[89ab].)[89ab].)*$'::text) THEN convert_from(bytes, 'UTF8'::name) ELSE encode(bytes, 'escape'::text) END;
CREATE FUNCTION tally.decode_timestamp(millis bigint) RETURNS timestamp with time zone
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN (to_timestamp(((millis / 1000))::double precision) + (((millis % (1000)::bigint))::double precision * '00:00:00.001'::interval));
CREATE FUNCTION tally.hash_chunk(checksums bigint[]) RETURNS bigint
    LANGUAGE sql IMMUTABLE PARALLEL SAFE
    RETURN hash_array_extended(checksums, (0)::bigint);
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE tally.total_chunks (
    partition integer NOT NULL,
    precedence bigint NOT NULL,
    row_count integer NOT NULL,
    f0 bigint[] NOT NULL,
    f1 bigint[] NOT NULL,
    f2 bytea[] NOT NULL,
    f3 bigint[] NOT NULL,
    f4 bigint[] NOT NULL,
    checksums bigint[]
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
CREATE FUNCTION tally.digest_deltas(target integer, first_batch bigint, last_batch bigint) RETURNS bigint
    LANGUAGE sql STABLE PARALLEL SAFE
    SET enable_seqscan TO 'off'
    RETURN (SELECT COALESCE(bit_xor(tally.hash_chunk(total_chunks.checksums)), (0)::bigint) AS "coalesce" FROM tally.total_chunks WHERE ((total_chunks.partition = digest_deltas.target) AND ((total_chunks.precedence >= (2 * digest_deltas.first_batch)) AND (total_chunks.precedence <= ((2 * digest_deltas.last_batch) + 1)))));
CREATE TABLE tally.reject_chunks (
    shard integer NOT NULL,
    batch bigint NOT NULL,
    partition integer NOT NULL,
    f0 bigint[] NOT NULL,
    f1 bigint[] NOT NULL,
    f2 bigint[] NOT NULL,
    f3 bigint[] NOT NULL,
    f4 bytea[] NOT NULL,
    checksums bigint[],
    kept_batch bigint,
    f5 bigint[],
    s5 bytea[],
    f6 bigint[],
    s6 bytea[],
    f7 bigint[],
    s7 bytea[],
    f8 bigint[],
    s8 bytea[],
    f9 bigint[],
    s9 bytea[],
    f10 bigint[],
    s10 bytea[],
    f11 bigint[],
    s11 bytea[],
    f12 bigint[],
    s12 bytea[],
    f13 bigint[],
    s13 bytea[],
    f14 bigint[],
    s14 bytea[],
    f15 bigint[],
    s15 bytea[],
    f16 bigint[],
    s16 bytea[],
    f17 bigint[],
    s17 bytea[],
    f18 bigint[],
    s18 bytea[],
    f19 bigint[],
    s19 bytea[],
    f20 bigint[],
    s20 bytea[]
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
CREATE FUNCTION tally.digest_rejects(target integer, target_batch bigint) RETURNS bigint
    LANGUAGE sql STABLE PARALLEL SAFE
    SET enable_seqscan TO 'off'
    RETURN (SELECT COALESCE(bit_xor(tally.hash_chunk(reject_chunks.checksums)), (0)::bigint) AS "coalesce" FROM tally.reject_chunks WHERE ((reject_chunks.shard = (digest_rejects.target % 1)) AND (reject_chunks.batch = digest_rejects.target_batch) AND (reject_chunks.partition = digest_rejects.target)));
CREATE FUNCTION tally.digest_snapshot(target integer) RETURNS bigint
    LANGUAGE sql STABLE PARALLEL SAFE
    SET enable_seqscan TO 'off'
    RETURN (SELECT COALESCE(bit_xor(tally.hash_chunk(total_chunks.checksums)), (0)::bigint) AS "coalesce" FROM tally.total_chunks WHERE ((total_chunks.partition = digest_snapshot.target) AND (total_chunks.precedence <= 0)));
CREATE TABLE tally.history_log (
    shard integer NOT NULL,
    batch bigint NOT NULL,
    end_offset bigint NOT NULL,
    byte_count bigint NOT NULL,
    manifest bytea NOT NULL,
    checksum bigint DEFAULT 0 NOT NULL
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
    reseeded_batch bigint DEFAULT 0 NOT NULL,
    confirmed_instance_id bigint,
    missing_audit_batch bigint DEFAULT 0 NOT NULL,
    reject_digest bigint DEFAULT 0 NOT NULL,
    lease_end_time timestamp with time zone DEFAULT '-infinity'::timestamp with time zone NOT NULL,
    audit_digest bigint DEFAULT 0 NOT NULL
);
CREATE FUNCTION tally.get_first_history_batch() RETURNS bigint
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN (SELECT max(COALESCE((SELECT min(history_log.batch) AS min FROM tally.history_log WHERE (history_log.shard = s.shard)), (s.published_batch + 1))) AS max FROM tally.shards s);
CREATE TABLE tally.instance (
    id bigint NOT NULL,
    server_start_time timestamp with time zone DEFAULT pg_postmaster_start_time() NOT NULL,
    transaction_id xid DEFAULT (pg_current_xact_id())::xid NOT NULL,
    database_oid oid NOT NULL
);
CREATE FUNCTION tally.get_instance_id() RETURNS bigint
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN (SELECT instance.id FROM tally.instance WHERE ((instance.server_start_time = pg_postmaster_start_time()) AND (instance.xmin = instance.transaction_id) AND (instance.database_oid = (SELECT pg_database.oid FROM pg_database WHERE (pg_database.datname = current_database()))) AND (EXISTS (SELECT FROM pg_trigger WHERE ((pg_trigger.tgrelid = instance.tableoid) AND (pg_trigger.tgname = 'refuse_foreign_write'::name))))));
CREATE FUNCTION tally.raise_unavailable(cause text) RETURNS bigint
    LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RAISE object_not_in_prerequisite_state USING MESSAGE = cause;
END $$;
CREATE FUNCTION tally.get_visible_batch() RETURNS bigint
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN (SELECT COALESCE(tally.raise_unavailable(CASE WHEN ((count(*) <> 1) OR bool_or(shards.reseeding) OR (min(shards.published_batch) < max(shards.reseeded_batch))) THEN 'the ledger is being rebuilt; retry later'::text WHEN ((count(*) FILTER (WHERE ((shards.confirmed_instance_id = (SELECT tally.get_instance_id() AS get_instance_id)) AND (shards.lease_end_time > CASE WHEN (current_setting('transaction_isolation'::text) = ANY (ARRAY['repeatable read'::text, 'serializable'::text])) THEN now() WHEN (shards.lease_end_time > statement_timestamp()) THEN statement_timestamp() ELSE COALESCE((SELECT max(pg_cursors.creation_time) AS max FROM pg_cursors, regexp_replace(current_query(), '("([^"]|"")*")|''[^'']*''|--[^\n]*|/\*([^*]|\*+[^*/])*\*+/'::text, '\1 '::text, 'g'::text) code(code) WHERE ((regexp_replace(code.code, '"[^"]*"'::text, '""'::text, 'g'::text) !~ ';\s*\S'::text) AND CASE WHEN (code.code ~* '^\s*(fetch|move)\M'::text) THEN (pg_cursors.name = (COALESCE(replace("substring"(code.code, '"(.*)"'::text), '""'::text, '"'::text), lower(("substring"(code.code, '([^\s;]+)\s*;?\s*$'::text) COLLATE "C"))))::name) WHEN (code.code ~* '^\s*(commit|end)\M'::text) THEN (pg_cursors.is_holdable AND (pg_cursors.creation_time >= now()) AND (pg_trigger_depth() = 0)) ELSE (pg_cursors.statement = current_query()) END)), statement_timestamp()) END) AND (shards.lease_end_time <= (clock_timestamp() + ((86400000)::double precision * '00:00:00.001'::interval))))) <> 1) AND (current_setting('tallystream.allow_unconfirmed'::text, true) IS DISTINCT FROM 'on'::text)) THEN 'the cluster has not confirmed that this server has the latest totals; retry once it is running, or accept possibly old totals with SET tallystream.allow_unconfirmed = on'::text ELSE NULL::text END), min(shards.published_batch)) AS "coalesce" FROM tally.shards);
CREATE FUNCTION tally.raise_damage(partition integer) RETURNS boolean
    LANGUAGE plpgsql STABLE PARALLEL SAFE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RAISE data_corrupted USING MESSAGE = format('a chunk of partition=%s fails its checksum; the running cluster will rebuild the ledger', partition);
END $$;
CREATE FUNCTION tally.require_history(batch bigint, first_batch bigint) RETURNS boolean
    LANGUAGE plpgsql STABLE PARALLEL SAFE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF batch >= first_batch THEN
    RETURN true;
  END IF;
  RAISE no_data_found USING
    MESSAGE = format('the history lacks batch=%s, and starts at batch=%s; read the view totals, and continue after its _batch', batch, first_batch),
    HINT = 'To omit deleted batches from the view changes, SET tallystream.allow_incomplete_history = on';
END $$;
CREATE FUNCTION tally.require_intact(intact boolean, subject text) RETURNS boolean
    LANGUAGE plpgsql STABLE PARALLEL SAFE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF intact THEN
    RETURN true;
  END IF;
  RAISE data_corrupted USING MESSAGE = format('rows of %s are missing or damaged; the running cluster will rebuild the ledger', subject);
END $$;
CREATE FUNCTION tally.require_visible(after_batch bigint, visible_batch bigint) RETURNS bigint
    LANGUAGE plpgsql STABLE PARALLEL SAFE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF after_batch <= visible_batch THEN
    RETURN after_batch;
  END IF;
  RAISE no_data_found USING MESSAGE = format('after_batch=%s must be at most visible_batch=%s; read the view totals, and continue after its _batch', after_batch, visible_batch);
END $$;
CREATE FUNCTION tally.verify_batch_range(target_shard integer, first_batch bigint, batch_count bigint, table_name text) RETURNS boolean
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN tally.require_intact((SELECT bool_and((shards.reseeding OR (verify_batch_range.batch_count = (shards.published_batch - COALESCE((verify_batch_range.first_batch - 1), shards.reseeded_batch))))) AS bool_and FROM tally.shards WHERE (shards.shard = verify_batch_range.target_shard)), ('the table '::text || table_name));
CREATE TABLE tally.commits (
    shard integer NOT NULL,
    batch bigint NOT NULL,
    partition integer NOT NULL,
    output_hash bigint NOT NULL,
    details bytea NOT NULL,
    history_bytes bigint NOT NULL,
    audit_bytes bigint NOT NULL,
    delta_digest bigint DEFAULT 0 NOT NULL,
    cumulative_digest bigint DEFAULT 0 NOT NULL,
    reject_digest bigint DEFAULT 0 NOT NULL
);
CREATE FUNCTION tally.verify_commit(target integer, target_batch bigint) RETURNS boolean
    LANGUAGE sql STABLE STRICT PARALLEL SAFE
    RETURN tally.require_intact((SELECT bool_and(((commits.delta_digest = tally.digest_deltas(verify_commit.target, verify_commit.target_batch, verify_commit.target_batch)) AND (commits.reject_digest = tally.digest_rejects(verify_commit.target, verify_commit.target_batch)))) AS bool_and FROM tally.commits WHERE ((commits.shard = (verify_commit.target % 1)) AND (commits.batch = verify_commit.target_batch) AND (commits.partition = verify_commit.target))), ((('partition='::text || target) || ' batch='::text) || target_batch));
CREATE FUNCTION tally.verify_history_log(target_shard integer) RETURNS boolean
    LANGUAGE sql STABLE STRICT PARALLEL SAFE
    RETURN (SELECT tally.verify_batch_range(verify_history_log.target_shard, min(history_log.batch), count(*), 'history_log'::text) AS verify_batch_range FROM tally.history_log WHERE ((history_log.shard = verify_history_log.target_shard) AND (history_log.batch > (SELECT max(shards.reseeded_batch) AS max FROM tally.shards WHERE (shards.shard = verify_history_log.target_shard))) AND (history_log.byte_count > 0)));
CREATE TABLE tally.partitions (
    partition integer NOT NULL,
    shard integer NOT NULL,
    snapshot_batch bigint NOT NULL,
    seed_hash bigint NOT NULL,
    base_digest bigint DEFAULT 0 NOT NULL
);
CREATE FUNCTION tally.verify_partition_count() RETURNS boolean
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN CASE WHEN (tally.get_visible_batch() >= 0) THEN tally.require_intact((SELECT (count(*) = 2) FROM tally.partitions WHERE (partitions.snapshot_batch >= 0)), 'the table partitions'::text) ELSE NULL::boolean END;
CREATE VIEW tally.changes AS
 SELECT substr((latest.f0)::text, 2) AS subscriber_id,
    ('1970-01-01'::date + (latest.f1)::integer) AS period,
    tally.decode_string(latest.f2) AS tariff,
    tally.decode_timestamp(latest.f3) AS last_time,
    latest.f4 AS total,
    h.batch AS _batch,
    p.partition AS _partition
   FROM ((( SELECT generate_series(
                CASE
                    WHEN (current_setting('tallystream.allow_incomplete_history'::text, true) = 'on'::text) THEN tally.get_first_history_batch()
                    ELSE (1)::bigint
                END, ( SELECT tally.get_visible_batch() AS get_visible_batch)) AS batch) h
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
                   FROM ( SELECT stored.partition,
                            stored.precedence,
                            stored.row_count,
                                CASE
                                    WHEN (hash_array_extended(stored.f0, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[1]) THEN stored.f0
                                    WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                    ELSE NULL::bigint[]
                                END AS f0,
                                CASE
                                    WHEN (hash_array_extended(stored.f1, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[2]) THEN stored.f1
                                    WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                    ELSE NULL::bigint[]
                                END AS f1,
                                CASE
                                    WHEN (hash_array_extended(stored.f2, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[3]) THEN stored.f2
                                    WHEN tally.raise_damage(stored.partition) THEN NULL::bytea[]
                                    ELSE NULL::bytea[]
                                END AS f2,
                                CASE
                                    WHEN (hash_array_extended(stored.f3, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[4]) THEN stored.f3
                                    WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                    ELSE NULL::bigint[]
                                END AS f3,
                                CASE
                                    WHEN (hash_array_extended(stored.f4, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[5]) THEN stored.f4
                                    WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                    ELSE NULL::bigint[]
                                END AS f4
                           FROM tally.total_chunks stored) c
                  WHERE ((c.partition = p.partition) AND ((c.precedence >= (2 * h.batch)) AND (c.precedence <= ((2 * h.batch) + 1))) AND
                        CASE
                            WHEN tally.require_history(h.batch, ( SELECT tally.get_first_history_batch() AS get_first_history_batch)) THEN tally.verify_commit(p.partition, h.batch)
                            ELSE NULL::boolean
                        END)) versions
          ORDER BY versions.f0, versions.f1, versions.precedence DESC) latest)
  WHERE ( SELECT bool_and(
                CASE
                    WHEN tally.verify_partition_count() THEN tally.verify_history_log(shard_index.shard_index)
                    ELSE NULL::boolean
                END) AS bool_and
           FROM generate_series(0, (1 - 1)) shard_index(shard_index));
CREATE FUNCTION tally.find_changes(after_batch bigint) RETURNS SETOF tally.changes
    LANGUAGE sql STABLE
    SET jit TO 'off'
    BEGIN ATOMIC
 SELECT substr((latest.f0)::text, 2) AS subscriber_id,
     ('1970-01-01'::date + (latest.f1)::integer) AS period,
     tally.decode_string(latest.f2) AS tariff,
     tally.decode_timestamp(latest.f3) AS last_time,
     latest.f4 AS total,
     h.batch AS _batch,
     p.partition AS _partition
    FROM ((( SELECT generate_series((tally.require_visible(find_changes.after_batch, tally.get_visible_batch()) + 1), ( SELECT tally.get_visible_batch() AS get_visible_batch)) AS batch) h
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
                    FROM ( SELECT stored.partition,
                             stored.precedence,
                             stored.row_count,
                                 CASE
                                     WHEN (hash_array_extended(stored.f0, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[1]) THEN stored.f0
                                     WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                     ELSE NULL::bigint[]
                                 END AS f0,
                                 CASE
                                     WHEN (hash_array_extended(stored.f1, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[2]) THEN stored.f1
                                     WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                     ELSE NULL::bigint[]
                                 END AS f1,
                                 CASE
                                     WHEN (hash_array_extended(stored.f2, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[3]) THEN stored.f2
                                     WHEN tally.raise_damage(stored.partition) THEN NULL::bytea[]
                                     ELSE NULL::bytea[]
                                 END AS f2,
                                 CASE
                                     WHEN (hash_array_extended(stored.f3, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[4]) THEN stored.f3
                                     WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                     ELSE NULL::bigint[]
                                 END AS f3,
                                 CASE
                                     WHEN (hash_array_extended(stored.f4, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[5]) THEN stored.f4
                                     WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                     ELSE NULL::bigint[]
                                 END AS f4
                            FROM tally.total_chunks stored) c
                   WHERE ((c.partition = p.partition) AND ((c.precedence >= (2 * h.batch)) AND (c.precedence <= ((2 * h.batch) + 1))) AND
                         CASE
                             WHEN tally.require_history(h.batch, ( SELECT tally.get_first_history_batch() AS get_first_history_batch)) THEN tally.verify_commit(p.partition, h.batch)
                             ELSE NULL::boolean
                         END)) versions
           ORDER BY versions.f0, versions.f1, versions.precedence DESC) latest)
   WHERE ( SELECT bool_and(
                 CASE
                     WHEN tally.verify_partition_count() THEN tally.verify_history_log(shard_index.shard_index)
                     ELSE NULL::boolean
                 END) AS bool_and
            FROM generate_series(0, (1 - 1)) shard_index(shard_index));
END;
CREATE FUNCTION tally.select_partition(hash bigint) RETURNS integer
    LANGUAGE sql IMMUTABLE PARALLEL SAFE
    RETURN (((((hash)::bit(64) >> 32))::bigint * 2) >> 32);
CREATE FUNCTION tally.verify_partition(target integer) RETURNS boolean
    LANGUAGE sql STABLE STRICT PARALLEL SAFE
    RETURN tally.require_intact((SELECT bool_and((s.reseeding OR ((p.base_digest # COALESCE(c.cumulative_digest, (0)::bigint)) = (tally.digest_snapshot(verify_partition.target) # tally.digest_deltas(verify_partition.target, (p.snapshot_batch + 1), s.published_batch))))) AS bool_and FROM ((tally.shards s LEFT JOIN tally.partitions p ON ((p.partition = verify_partition.target))) LEFT JOIN LATERAL (SELECT commits.cumulative_digest FROM tally.commits WHERE ((commits.shard = s.shard) AND (commits.batch = s.published_batch) AND (commits.partition = verify_partition.target)) OFFSET 0) c ON (true)) WHERE (s.shard = (verify_partition.target % 1))), ('partition='::text || target));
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
                   FROM ( SELECT stored.partition,
                            stored.precedence,
                            stored.row_count,
                                CASE
                                    WHEN (hash_array_extended(stored.f0, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[1]) THEN stored.f0
                                    WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                    ELSE NULL::bigint[]
                                END AS f0,
                                CASE
                                    WHEN (hash_array_extended(stored.f1, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[2]) THEN stored.f1
                                    WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                    ELSE NULL::bigint[]
                                END AS f1,
                                CASE
                                    WHEN (hash_array_extended(stored.f2, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[3]) THEN stored.f2
                                    WHEN tally.raise_damage(stored.partition) THEN NULL::bytea[]
                                    ELSE NULL::bytea[]
                                END AS f2,
                                CASE
                                    WHEN (hash_array_extended(stored.f3, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[4]) THEN stored.f3
                                    WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                    ELSE NULL::bigint[]
                                END AS f3,
                                CASE
                                    WHEN (hash_array_extended(stored.f4, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[5]) THEN stored.f4
                                    WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                    ELSE NULL::bigint[]
                                END AS f4
                           FROM tally.total_chunks stored) c
                  WHERE ((c.partition = p.partition) AND (c.precedence <= ((2 * visible.batch) + 1)) AND ((c.precedence < 1) OR (c.precedence > ((2 * p.snapshot_batch) + 1))) AND tally.verify_partition(p.partition))) versions
          ORDER BY versions.f0, versions.f1, versions.precedence DESC) latest)
  WHERE ( SELECT tally.verify_partition_count() AS verify_partition_count);
CREATE FUNCTION tally.find_totals(text) RETURNS SETOF tally.totals
    LANGUAGE sql STABLE
    SET jit TO 'off'
    SET enable_seqscan TO 'off'
    BEGIN ATOMIC
 WITH target AS MATERIALIZED (
          SELECT tally.get_visible_batch() AS batch,
             tally.select_partition(tally.combine_hash('-7046029254386353131'::bigint, (('1'::text || "substring"($1, '^[0-9]{1,18}$'::text)))::bigint)) AS partition,
             (('1'::text || "substring"($1, '^[0-9]{1,18}$'::text)))::bigint AS k0
         )
  SELECT substr((latest.f0)::text, 2) AS subscriber_id,
     ('1970-01-01'::date + (latest.f1)::integer) AS period,
     tally.decode_string(latest.f2) AS tariff,
     tally.decode_timestamp(latest.f3) AS last_time,
     latest.f4 AS total,
     target.batch,
     target.partition
    FROM (target
      CROSS JOIN LATERAL ( SELECT DISTINCT ON (versions.f0, versions.f1) versions.precedence,
             versions.f0,
             versions.f1,
             versions.f2,
             versions.f3,
             versions.f4
            FROM ( SELECT c.precedence,
                     c.f0[row_index.row_index] AS f0,
                     c.f1[row_index.row_index] AS f1,
                     c.f2[row_index.row_index] AS f2,
                     c.f3[row_index.row_index] AS f3,
                     c.f4[row_index.row_index] AS f4
                    FROM ((tally.partitions p
                      JOIN ( SELECT stored.partition,
                             stored.precedence,
                             stored.row_count,
                                 CASE
                                     WHEN (hash_array_extended(stored.f0, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[1]) THEN stored.f0
                                     WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                     ELSE NULL::bigint[]
                                 END AS f0,
                                 CASE
                                     WHEN (hash_array_extended(stored.f1, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[2]) THEN stored.f1
                                     WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                     ELSE NULL::bigint[]
                                 END AS f1,
                                 CASE
                                     WHEN (hash_array_extended(stored.f2, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[3]) THEN stored.f2
                                     WHEN tally.raise_damage(stored.partition) THEN NULL::bytea[]
                                     ELSE NULL::bytea[]
                                 END AS f2,
                                 CASE
                                     WHEN (hash_array_extended(stored.f3, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[4]) THEN stored.f3
                                     WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                     ELSE NULL::bigint[]
                                 END AS f3,
                                 CASE
                                     WHEN (hash_array_extended(stored.f4, (stored.precedence # ((stored.partition)::bigint << 40))) = stored.checksums[5]) THEN stored.f4
                                     WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                                     ELSE NULL::bigint[]
                                 END AS f4
                            FROM tally.total_chunks stored) c USING (partition))
                      CROSS JOIN LATERAL unnest(array_positions(c.f0, target.k0)) row_index(row_index))
                   WHERE ((p.partition = target.partition) AND (c.precedence <= ((2 * target.batch) + 1)) AND ((c.precedence < 1) OR (c.precedence > ((2 * p.snapshot_batch) + 1))) AND tally.verify_partition(target.partition))) versions
           WHERE (versions.f0 = target.k0)
           ORDER BY versions.f0, versions.f1, versions.precedence DESC) latest);
END;
CREATE FUNCTION tally.get_audited_batch() RETURNS bigint
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN (SELECT COALESCE(tally.raise_unavailable(CASE WHEN (max(shards.missing_audit_batch) > 0) THEN 'the manifests and rejects are being rebuilt; retry later'::text ELSE NULL::text END), tally.get_visible_batch()) AS "coalesce" FROM tally.shards);
CREATE FUNCTION tally.hash_history(target_shard integer, target_batch bigint, manifest bytea) RETURNS bigint
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN (hash_array_extended(ARRAY[manifest], target_batch) # (SELECT COALESCE(bit_xor(hash_array_extended(ARRAY[commits.details], (commits.partition)::bigint)), (0)::bigint) AS "coalesce" FROM tally.commits WHERE ((commits.shard = hash_history.target_shard) AND (commits.batch = hash_history.target_batch))));
CREATE FUNCTION tally.refuse_foreign_write() RETURNS trigger
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF current_setting('tallystream.writer', true) IS DISTINCT FROM 'on' THEN
    RAISE insufficient_privilege USING MESSAGE = format('only the ledger writes to table %s; restore with pg_restore --clean', tg_table_name);
  END IF;
  RETURN NULL;
END $$;
CREATE FUNCTION tally.set_reject_checksums() RETURNS trigger
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  new.checksums := ARRAY[hash_array_extended(new.f0, new.batch # (new.partition::bigint << 40)), hash_array_extended(new.f1, new.batch # (new.partition::bigint << 40)), hash_array_extended(new.f2, new.batch # (new.partition::bigint << 40)), hash_array_extended(new.f3, new.batch # (new.partition::bigint << 40)), hash_array_extended(new.f4, new.batch # (new.partition::bigint << 40))];
  RETURN new;
END $$;
CREATE FUNCTION tally.set_total_checksums() RETURNS trigger
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  new.checksums := ARRAY[hash_array_extended(new.f0, new.precedence # (new.partition::bigint << 40)), hash_array_extended(new.f1, new.precedence # (new.partition::bigint << 40)), hash_array_extended(new.f2, new.precedence # (new.partition::bigint << 40)), hash_array_extended(new.f3, new.precedence # (new.partition::bigint << 40)), hash_array_extended(new.f4, new.precedence # (new.partition::bigint << 40))];
  RETURN new;
END $$;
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
    counts bigint[] NOT NULL,
    run_checksum bigint DEFAULT 0 NOT NULL,
    expired_digest bigint DEFAULT 0 NOT NULL
);
ALTER TABLE ONLY tally.audit_log ALTER COLUMN site_ids SET STATISTICS 0;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN site_ids SET COMPRESSION lz4;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN stream_ids SET STATISTICS 0;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN stream_ids SET COMPRESSION lz4;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN first_sequences SET STATISTICS 0;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN first_sequences SET COMPRESSION lz4;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN counts SET STATISTICS 0;
ALTER TABLE ONLY tally.audit_log ALTER COLUMN counts SET COMPRESSION lz4;
CREATE FUNCTION tally.verify_audit_log(target_shard integer) RETURNS boolean
    LANGUAGE sql STABLE STRICT PARALLEL SAFE
    RETURN (SELECT tally.require_intact((COALESCE(bit_xor((audit_log.expired_digest # hash_array_extended(ARRAY[audit_log.cut_time_millis, audit_log.record_count, audit_log.excluded_count, audit_log.conflict_count, audit_log.rejected_count, audit_log.run_checksum], audit_log.batch))), (0)::bigint) = (SELECT max(shards.audit_digest) AS max FROM tally.shards WHERE (shards.shard = verify_audit_log.target_shard))), 'the table audit_log'::text) AS require_intact FROM tally.audit_log WHERE (audit_log.shard = verify_audit_log.target_shard));
CREATE FUNCTION tally.verify_manifests() RETURNS boolean
    LANGUAGE sql STABLE PARALLEL SAFE
    RETURN (SELECT bool_and(CASE WHEN (tally.get_audited_batch() >= 0) THEN tally.verify_audit_log(shard_index.shard_index) ELSE NULL::boolean END) AS bool_and FROM generate_series(0, (1 - 1)) shard_index(shard_index));
CREATE FUNCTION tally.verify_rejects(target_shard integer) RETURNS boolean
    LANGUAGE sql STABLE STRICT PARALLEL SAFE
    RETURN tally.require_intact((SELECT bool_and((shards.reject_digest = (SELECT COALESCE(bit_xor(tally.hash_chunk(reject_chunks.checksums)), (0)::bigint) AS "coalesce" FROM tally.reject_chunks WHERE ((reject_chunks.shard = verify_rejects.target_shard) AND (reject_chunks.batch <= shards.published_batch))))) AS bool_and FROM tally.shards WHERE (shards.shard = verify_rejects.target_shard)), ('the rejects of shard='::text || target_shard));
CREATE VIEW tally.manifests AS
 SELECT audit_log.batch,
    tally.decode_timestamp(min(audit_log.cut_time_millis)) AS cut_time,
    min(audit_log.record_count) AS record_count,
    (min(audit_log.excluded_count) - (sum(audit_log.conflict_count))::bigint) AS duplicate_count,
    (sum(audit_log.rejected_count))::bigint AS rejected_count,
    (sum(audit_log.conflict_count))::bigint AS conflict_count
   FROM (tally.shards
     JOIN tally.audit_log USING (shard))
  WHERE ( SELECT tally.verify_manifests() AS verify_manifests)
  GROUP BY audit_log.batch
 HAVING (count(*) = 1);
CREATE VIEW tally.manifest_runs AS
 SELECT checked.batch,
    unnest(checked.site_ids) AS site_id,
    unnest(checked.stream_ids) AS stream_id,
    unnest(checked.first_sequences) AS first_sequence,
    unnest(checked.counts) AS count
   FROM (( SELECT audit_log.batch,
                CASE
                    WHEN tally.require_intact((audit_log.run_checksum = hash_array_extended(audit_log.site_ids, hash_array_extended(audit_log.stream_ids, hash_array_extended(audit_log.first_sequences, hash_array_extended(audit_log.counts, (0)::bigint))))), 'the table audit_log'::text) THEN audit_log.site_ids
                    ELSE NULL::bigint[]
                END AS site_ids,
            audit_log.stream_ids,
            audit_log.first_sequences,
            audit_log.counts
           FROM tally.audit_log
          WHERE (audit_log.shard = 0)) checked
     JOIN tally.manifests USING (batch))
  WHERE ( SELECT tally.verify_manifests() AS verify_manifests);
CREATE VIEW tally.rejects AS
 SELECT rejected.f0 AS site_id,
    rejected.f1 AS stream_id,
    rejected.f2 AS sequence,
    rejected.f3 AS volume,
    tally.decode_string(rejected.f4) AS reason,
    rejected.batch AS _batch,
    rejected.partition AS _partition
   FROM ( SELECT c.batch,
            c.partition,
            unnest(c.f0) AS f0,
            unnest(c.f1) AS f1,
            unnest(c.f2) AS f2,
            unnest(c.f3) AS f3,
            unnest(c.f4) AS f4
           FROM ( SELECT stored.partition,
                    stored.batch,
                    stored.shard,
                        CASE
                            WHEN (hash_array_extended(stored.f0, (stored.batch # ((stored.partition)::bigint << 40))) = stored.checksums[1]) THEN stored.f0
                            WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                            ELSE NULL::bigint[]
                        END AS f0,
                        CASE
                            WHEN (hash_array_extended(stored.f1, (stored.batch # ((stored.partition)::bigint << 40))) = stored.checksums[2]) THEN stored.f1
                            WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                            ELSE NULL::bigint[]
                        END AS f1,
                        CASE
                            WHEN (hash_array_extended(stored.f2, (stored.batch # ((stored.partition)::bigint << 40))) = stored.checksums[3]) THEN stored.f2
                            WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                            ELSE NULL::bigint[]
                        END AS f2,
                        CASE
                            WHEN (hash_array_extended(stored.f3, (stored.batch # ((stored.partition)::bigint << 40))) = stored.checksums[4]) THEN stored.f3
                            WHEN tally.raise_damage(stored.partition) THEN NULL::bigint[]
                            ELSE NULL::bigint[]
                        END AS f3,
                        CASE
                            WHEN (hash_array_extended(stored.f4, (stored.batch # ((stored.partition)::bigint << 40))) = stored.checksums[5]) THEN stored.f4
                            WHEN tally.raise_damage(stored.partition) THEN NULL::bytea[]
                            ELSE NULL::bytea[]
                        END AS f4
                   FROM tally.reject_chunks stored) c
          WHERE (c.batch <= ( SELECT tally.get_audited_batch() AS get_audited_batch))) rejected
  WHERE ( SELECT bool_and(
                CASE
                    WHEN (tally.get_audited_batch() >= 0) THEN tally.verify_rejects(shard.shard)
                    ELSE NULL::boolean
                END) AS bool_and
           FROM generate_series(0, (1 - 1)) shard(shard));
CREATE VIEW tally.status AS
 SELECT tally.get_visible_batch() AS visible_batch,
    max(shards.epoch) AS epoch
   FROM tally.shards;
INSERT INTO tally.audit_log VALUES (0, 1, 336, 336, 1000, 10, 3, 1, 2, '{7}', '{9223372036854775807}', '{10}', '{10}', 9019575766237845052, 0);
INSERT INTO tally.audit_log VALUES (0, 2, 672, 336, 2000, 10, 3, 1, 2, '{7}', '{9223372036854775807}', '{20}', '{10}', 3113396003205910156, 0);
INSERT INTO tally.audit_log VALUES (0, 3, 1008, 336, 3000, 10, 3, 1, 2, '{7}', '{9223372036854775807}', '{30}', '{10}', 4552950261468120455, 0);
INSERT INTO tally.commits VALUES (0, 1, 0, -9223372036854775798, '\x64657461696c730031', 313, 144, 0, 0, 4742664517505572053);
INSERT INTO tally.commits VALUES (0, 1, 1, -9223372036854775797, '\x64657461696c730031', 492, 0, 6504640297073883293, 6504640297073883293, 0);
INSERT INTO tally.commits VALUES (0, 2, 0, -9223372036854775788, '\x64657461696c730032', 454, 144, 4762040805135094040, 4762040805135094040, 2039397511818290710);
INSERT INTO tally.commits VALUES (0, 2, 1, -9223372036854775787, '\x64657461696c730032', 451, 0, -8906225203689255954, -2439925435698564237, 0);
INSERT INTO tally.commits VALUES (0, 3, 0, -9223372036854775778, '\x64657461696c730033', 495, 144, 7113048229221239784, 2351078344835603184, -3070527733896751095);
INSERT INTO tally.commits VALUES (0, 3, 1, -9223372036854775777, '\x64657461696c730033', 310, 0, 4251095635915154459, -1955327174331295896, 0);
INSERT INTO tally.commits VALUES (0, 4, 0, -9223372036854775768, '\x64657461696c730034', 636, 144, -8258948343886605317, -5925919685012059893, -301493494744142449);
INSERT INTO tally.commits VALUES (0, 4, 1, -9223372036854775767, '\x64657461696c730034', 169, 0, 0, -1955327174331295896, 0);
INSERT INTO tally.history_log VALUES (0, 1, 975, 975, '\x6d616e69666573740031', 2474995395672539094);
INSERT INTO tally.history_log VALUES (0, 2, 2050, 1075, '\x6d616e69666573740032', -6774661069521247891);
INSERT INTO tally.history_log VALUES (0, 3, 3025, 975, '\x6d616e69666573740033', -217032875211541254);
INSERT INTO tally.instance VALUES (1222030986760082347, '2027-01-10 15:45:54.66073+00', '725', 5);
INSERT INTO tally.partitions VALUES (0, 0, 2, 0, -3315247643483892241);
INSERT INTO tally.partitions VALUES (1, 0, 2, 0, 6934720841035266439);
INSERT INTO tally.reject_chunks VALUES (0, 1, 0, '{7}', '{1}', '{1}', '{-1}', '{"\\x6e65676174697665"}', '{-3604598377573523737,-7620678293940249792,-7620678293940249792,3987656643895367179,6728276147234416188}', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO tally.reject_chunks VALUES (0, 2, 0, '{7}', '{1}', '{2}', '{-2}', '{"\\x6e65676174697665"}', '{-9183140840125845123,7177384568905846783,5133114014946616267,-3749481397549305231,-4391805763860075993}', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO tally.reject_chunks VALUES (0, 3, 0, '{7}', '{1}', '{3}', '{-3}', '{"\\x6e65676174697665"}', '{102571149161929903,8154189042689340244,-4460696064598510796,-4859089429047017170,574573057551520860}', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO tally.reject_chunks VALUES (0, 4, 0, '{7}', '{1}', '{4}', '{-4}', '{"\\x6e65676174697665"}', '{-4485615496855313786,-6650399473901181250,-8023140882896062498,8249972936286230779,-5169066735186725577}', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO tally.shards VALUES (0, 'format=4 cluster=stored shard=0/1 partitions=2 keyFields=2 fields=[subscriber_id:DIGITS, period:DATE, tariff:STRING, last_time:TIMESTAMP, total:INTEGER] partitionFields=1 inputFields=[volume:INTEGER]', 3, 1, 3, -3, false, 0, NULL, 0, -8575000818017426742, '-infinity', -1301067341280063100);
INSERT INTO tally.total_chunks VALUES (1, 2, 2, '{102,103}', '{20089,20089}', '{"\\x436166c3a9","\\x436166c3a9"}', '{1,1}', '{102,103}', '{7280689481247377273,1876295244801450657,-2176756286197480159,7383464137552549249,7280689481247377273}');
INSERT INTO tally.total_chunks VALUES (1, 3, 1, '{101}', '{20089}', '{"\\x436166c3a9"}', '{1}', '{101}', '{-5322321810127779228,2905749292608416444,-7130495108681386975,1520518426061511172,-5322321810127779228}');
INSERT INTO tally.total_chunks VALUES (0, 4, 1, '{104}', '{20089}', '{"\\x436166c3a9"}', '{2}', '{204}', '{7654807693251172197,-6954837882202100675,6012512671011457213,-4047577035374806159,-1360509326868782943}');
INSERT INTO tally.total_chunks VALUES (1, 4, 1, '{103}', '{20089}', '{"\\x436166c3a9"}', '{2}', '{203}', '{-3402603751982366512,5329448180827198805,7916084256245964665,1370243287712891525,-4610372523348024037}');
INSERT INTO tally.total_chunks VALUES (1, 5, 1, '{102}', '{20089}', '{"\\x436166c3a9"}', '{2}', '{202}', '{-6785554565916916508,6502200750787305686,8049193025895654886,8777636073644622984,242489621754870847}');
INSERT INTO tally.total_chunks VALUES (0, 6, 2, '{104,105}', '{20089,20089}', '{"\\x436166c3a9","\\x436166c3a9"}', '{3,3}', '{304,305}', '{-2617314732366851877,2600716371467712193,1916121985068300513,936090679260463425,-5414078492716378453}');
INSERT INTO tally.total_chunks VALUES (1, 7, 1, '{103}', '{20089}', '{"\\x436166c3a9"}', '{3}', '{303}', '{8633810051101886184,-7530984120018577764,6439416852410284532,-239044007352315702,-2554034724012860989}');
INSERT INTO tally.total_chunks VALUES (0, 0, 1, '{104}', '{20089}', '{"\\x436166c3a9"}', '{2}', '{204}', '{1252374988453275917,-6470604138209003837,-7872496796987160341,3647684041653542165,7315126684696213061}');
INSERT INTO tally.total_chunks VALUES (1, 0, 3, '{102,103,101}', '{20089,20089,20089}', '{"\\x436166c3a9","\\x436166c3a9","\\x436166c3a9"}', '{2,2,1}', '{202,203,101}', '{-6290302692902402322,-522262588421491157,2079523435825509962,-8952597066614695994,3274032551205222894}');
INSERT INTO tally.total_chunks VALUES (0, 8, 2, '{105,106}', '{20089,20089}', '{"\\x436166c3a9","\\x436166c3a9"}', '{4,4}', '{405,406}', '{3377190314774527343,2577015527364531041,-707545494141855071,-7262682515279322111,-951019708863779361}');
INSERT INTO tally.total_chunks VALUES (0, 9, 1, '{104}', '{20089}', '{"\\x436166c3a9"}', '{4}', '{404}', '{7286477338418937072,-6435926796756046800,6520592151331751895,7304826171475129342,86743769254100987}');
ALTER TABLE ONLY tally.audit_log
    ADD CONSTRAINT audit_log_pkey PRIMARY KEY (shard, batch);
ALTER TABLE ONLY tally.commits
    ADD CONSTRAINT commits_pkey PRIMARY KEY (shard, batch, partition);
ALTER TABLE ONLY tally.history_log
    ADD CONSTRAINT history_log_pkey PRIMARY KEY (shard, batch);
ALTER TABLE ONLY tally.instance
    ADD CONSTRAINT instance_pkey PRIMARY KEY (id);
ALTER TABLE ONLY tally.partitions
    ADD CONSTRAINT partitions_pkey PRIMARY KEY (partition);
ALTER TABLE ONLY tally.reject_chunks
    ADD CONSTRAINT reject_chunks_pkey PRIMARY KEY (shard, batch, partition);
ALTER TABLE ONLY tally.shards
    ADD CONSTRAINT shards_pkey PRIMARY KEY (shard);
ALTER TABLE ONLY tally.total_chunks
    ADD CONSTRAINT total_chunks_pkey PRIMARY KEY (partition, precedence);
CREATE INDEX reject_chunks_shard_coalesce_idx ON tally.reject_chunks USING btree (shard, COALESCE(kept_batch, batch));
CREATE TRIGGER refuse_foreign_write BEFORE INSERT OR TRUNCATE ON tally.audit_log FOR EACH STATEMENT EXECUTE FUNCTION tally.refuse_foreign_write();
CREATE TRIGGER refuse_foreign_write BEFORE INSERT OR TRUNCATE ON tally.commits FOR EACH STATEMENT EXECUTE FUNCTION tally.refuse_foreign_write();
CREATE TRIGGER refuse_foreign_write BEFORE INSERT OR TRUNCATE ON tally.history_log FOR EACH STATEMENT EXECUTE FUNCTION tally.refuse_foreign_write();
CREATE TRIGGER refuse_foreign_write BEFORE INSERT OR TRUNCATE ON tally.instance FOR EACH STATEMENT EXECUTE FUNCTION tally.refuse_foreign_write();
CREATE TRIGGER refuse_foreign_write BEFORE INSERT OR TRUNCATE ON tally.partitions FOR EACH STATEMENT EXECUTE FUNCTION tally.refuse_foreign_write();
CREATE TRIGGER refuse_foreign_write BEFORE INSERT OR TRUNCATE ON tally.reject_chunks FOR EACH STATEMENT EXECUTE FUNCTION tally.refuse_foreign_write();
CREATE TRIGGER refuse_foreign_write BEFORE INSERT OR TRUNCATE ON tally.shards FOR EACH STATEMENT EXECUTE FUNCTION tally.refuse_foreign_write();
CREATE TRIGGER refuse_foreign_write BEFORE INSERT OR TRUNCATE ON tally.total_chunks FOR EACH STATEMENT EXECUTE FUNCTION tally.refuse_foreign_write();
CREATE TRIGGER set_checksums BEFORE INSERT ON tally.reject_chunks FOR EACH ROW EXECUTE FUNCTION tally.set_reject_checksums();
CREATE TRIGGER set_checksums BEFORE INSERT ON tally.total_chunks FOR EACH ROW EXECUTE FUNCTION tally.set_total_checksums();
GRANT SELECT ON TABLE tally.instance TO PUBLIC;
