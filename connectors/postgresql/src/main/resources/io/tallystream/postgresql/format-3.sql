-- Converts the tables of format 2 to format 3.

-- A copy made with CREATE DATABASE has the start time and the xmin of its template.
DELETE FROM instance;
ALTER TABLE instance ADD database_oid oid NOT NULL;

-- pg_restore --clean drops the triggers first, also those of tables that it then cannot drop.
CREATE OR REPLACE FUNCTION get_instance_id() RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE
RETURN (
  SELECT id FROM instance
  WHERE server_start_time = pg_postmaster_start_time() AND xmin = transaction_id
    AND database_oid = (SELECT oid FROM pg_database WHERE datname = current_database())
    AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = instance.tableoid AND tgname = 'refuse_foreign_write'));

-- A checksum cannot show that its chunk is missing, as after a page was zeroed.
-- Other tables therefore hold digests: the XOR of this hash over a set of chunks.
CREATE FUNCTION hash_chunk(checksums bigint[]) RETURNS bigint
LANGUAGE sql IMMUTABLE PARALLEL SAFE
RETURN hash_array_extended(checksums, 0);

CREATE FUNCTION digest_snapshot(target integer) RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE SET enable_seqscan = off
RETURN (SELECT coalesce(bit_xor(hash_chunk(checksums)), 0) FROM total_chunks WHERE partition = target AND precedence <= 0);

CREATE FUNCTION digest_deltas(target integer, first_batch bigint, last_batch bigint) RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE SET enable_seqscan = off
RETURN (
  SELECT coalesce(bit_xor(hash_chunk(checksums)), 0) FROM total_chunks
  WHERE partition = target AND precedence BETWEEN 2 * first_batch AND 2 * last_batch + 1);

CREATE FUNCTION digest_rejects(target integer, target_batch bigint) RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE SET enable_seqscan = off
RETURN (
  SELECT coalesce(bit_xor(hash_chunk(checksums)), 0) FROM reject_chunks
  WHERE shard = target % ${shardCount} AND batch = target_batch AND partition = target);

-- The chunks of a partition's published totals have the digest base_digest # cumulative_digest,
-- where the latter is that of the published batch's commit, or 0 if that batch was seeded.
ALTER TABLE partitions ADD base_digest bigint NOT NULL DEFAULT 0;
ALTER TABLE commits
  ADD delta_digest bigint NOT NULL DEFAULT 0,
  -- delta_digest # the cumulative_digest of the preceding commit.
  ADD cumulative_digest bigint NOT NULL DEFAULT 0,
  ADD reject_digest bigint NOT NULL DEFAULT 0;

ALTER TABLE shards
  -- Of the shard's reject_chunks up to published_batch.
  ADD reject_digest bigint NOT NULL DEFAULT 0,
  -- When the confirmation expires. It is finite once the ledger has had another server to fail over to.
  ADD lease_end_time timestamptz NOT NULL DEFAULT 'infinity';

UPDATE partitions SET base_digest = digest_snapshot(partition);
UPDATE commits c SET delta_digest = digest_deltas(c.partition, batch, batch),
  cumulative_digest = CASE WHEN batch < published_batch THEN 0 ELSE digest_deltas(c.partition, snapshot_batch + 1, batch) END,
  reject_digest = digest_rejects(c.partition, batch)
FROM partitions p JOIN shards USING (shard) WHERE p.partition = c.partition;
UPDATE shards s SET identity = regexp_replace(identity, '^format=2 ', 'format=3 '),
  reject_digest = (SELECT coalesce(bit_xor(hash_chunk(checksums)), 0) FROM reject_chunks WHERE shard = s.shard AND batch <= published_batch);

-- A shard's audit_digest is the XOR of a hash of all rows of audit_log since its last reseed.
-- The share of deleted rows moves to the expired_digest of the next one, so that expiry does not lock the shard.
ALTER TABLE shards ADD audit_digest bigint NOT NULL DEFAULT 0;
ALTER TABLE audit_log ADD run_checksum bigint NOT NULL DEFAULT 0, ADD expired_digest bigint NOT NULL DEFAULT 0;
ALTER TABLE history_log ADD checksum bigint NOT NULL DEFAULT 0;

CREATE FUNCTION hash_history(target_shard integer, target_batch bigint, manifest bytea) RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE
RETURN hash_array_extended(ARRAY[manifest], target_batch) # (
  SELECT coalesce(bit_xor(hash_array_extended(ARRAY[details], partition)), 0) FROM commits
  WHERE shard = target_shard AND batch = target_batch);

UPDATE history_log SET checksum = hash_history(shard, batch, manifest);
UPDATE audit_log SET run_checksum = ${audit.runHash};
UPDATE shards s SET audit_digest = (SELECT coalesce(bit_xor(${audit.rowDigest}), 0) FROM audit_log WHERE shard = s.shard);
