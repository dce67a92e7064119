-- Creates what a restore creates after it has loaded the rows, where it is missing. The tables are empty.

DO $$
DECLARE
  table_name text;
BEGIN
  FOREACH table_name IN ARRAY '{${tables}}'::text[] LOOP
    IF NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_name::regclass AND contype = 'p') THEN
      EXECUTE format('ALTER TABLE %I ADD PRIMARY KEY (%s)', table_name, CASE table_name
        WHEN 'instance' THEN 'id'
        WHEN 'shards' THEN 'shard'
        WHEN 'partitions' THEN 'partition'
        WHEN 'commits' THEN 'shard, batch, partition'
        WHEN 'total_chunks' THEN 'partition, precedence'
        WHEN 'reject_chunks' THEN 'shard, batch, partition'
        WHEN 'history_log' THEN 'shard, batch'
        WHEN 'audit_log' THEN 'shard, batch'
      END);
    END IF;
    EXECUTE format('CREATE OR REPLACE TRIGGER refuse_foreign_write BEFORE INSERT OR TRUNCATE ON %I EXECUTE FUNCTION refuse_foreign_write()', table_name);
  END LOOP;
END $$;

CREATE INDEX IF NOT EXISTS reject_chunks_shard_coalesce_idx ON reject_chunks (shard, coalesce(kept_batch, batch));
CREATE OR REPLACE TRIGGER set_checksums BEFORE INSERT ON total_chunks FOR EACH ROW EXECUTE FUNCTION set_total_checksums();
CREATE OR REPLACE TRIGGER set_checksums BEFORE INSERT ON reject_chunks FOR EACH ROW EXECUTE FUNCTION set_reject_checksums();
