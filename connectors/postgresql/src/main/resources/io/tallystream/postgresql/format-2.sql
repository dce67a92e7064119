-- Converts the tables of format 1 to format 2.

-- One row, which names this copy of the data. It is valid only on the server start and in the table
-- to which a shard wrote it: a standby or a restart has another start time, and a restore another xmin.
CREATE TABLE instance (
  id bigint PRIMARY KEY,
  server_start_time timestamptz NOT NULL DEFAULT pg_postmaster_start_time(),
  transaction_id xid NOT NULL DEFAULT pg_current_xact_id()::xid
);

-- The row is no secret, and readers of format 1 have grants only on the older tables.
GRANT SELECT ON instance TO PUBLIC;

CREATE FUNCTION get_instance_id() RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE
RETURN (SELECT id FROM instance WHERE server_start_time = pg_postmaster_start_time() AND xmin = transaction_id);

ALTER TABLE shards
  -- The instance in which the shard has caught up with the cluster.
  ADD confirmed_instance_id bigint,
  -- The newest batch that a reseed dropped from audit_log and reject_chunks and that is not back yet, or 0.
  ADD missing_audit_batch bigint NOT NULL DEFAULT 0;

UPDATE shards SET identity = regexp_replace(identity, '^format=1 ', 'format=2 '),
  missing_audit_batch = CASE WHEN reseeding THEN 0 ELSE reseeded_batch END;

-- One checksum per array, so that a lookup verifies only the arrays that it reads.
ALTER TABLE total_chunks ADD checksums bigint[];
-- kept_batch is the latest batch at which one of the rejects may have been open, if it is known.
ALTER TABLE reject_chunks ADD checksums bigint[], ADD kept_batch bigint;
CREATE INDEX ON reject_chunks (shard, coalesce(kept_batch, batch));
UPDATE total_chunks new SET checksums = ${output.checksums};
UPDATE reject_chunks new SET checksums = ${reject.checksums};

-- A restore creates triggers after it has loaded the rows, so unlike a generated column, the checksums survive it.
CREATE FUNCTION set_total_checksums() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  new.checksums := ${output.checksums};
  RETURN new;
END $$;

CREATE FUNCTION set_reject_checksums() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  new.checksums := ${reject.checksums};
  RETURN new;
END $$;

CREATE TRIGGER set_checksums BEFORE INSERT ON total_chunks FOR EACH ROW EXECUTE FUNCTION set_total_checksums();
CREATE TRIGGER set_checksums BEFORE INSERT ON reject_chunks FOR EACH ROW EXECUTE FUNCTION set_reject_checksums();

CREATE FUNCTION raise_damage(partition integer) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE data_corrupted USING MESSAGE = format('a chunk of partition=%s fails its checksum; the running cluster will rebuild the ledger', partition);
END $$;

-- A restore into tables that exist would mix old rows with current ones.
CREATE FUNCTION refuse_foreign_write() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('tallystream.writer', true) IS DISTINCT FROM 'on' THEN
    RAISE insufficient_privilege USING MESSAGE = format('only the ledger writes to table %s; restore with pg_restore --clean', tg_table_name);
  END IF;
  RETURN NULL;
END $$;

DO $$
DECLARE
  table_name text;
BEGIN
  FOREACH table_name IN ARRAY '{${tables}}'::text[] LOOP
    EXECUTE format('CREATE TRIGGER refuse_foreign_write BEFORE INSERT OR TRUNCATE ON %I EXECUTE FUNCTION refuse_foreign_write()', table_name);
  END LOOP;
END $$;
