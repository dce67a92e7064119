-- Runs once at feature level 5. After a rollback, a new function would keep pg_restore --clean from dropping the schema.

CREATE OR REPLACE FUNCTION get_first_history_batch() RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE
RETURN (SELECT max(coalesce((SELECT min(batch) FROM history_log WHERE shard = s.shard), published_batch + 1)) FROM shards s);

CREATE OR REPLACE FUNCTION require_history(batch bigint, first_batch bigint) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF batch >= first_batch THEN
    RETURN true;
  END IF;
  RAISE no_data_found USING
    MESSAGE = format('the history lacks batch=%s, and starts at batch=%s; read the view totals, and continue after its _batch', batch, first_batch),
    HINT = 'To omit deleted batches from the view changes, SET tallystream.allow_incomplete_history = on';
END $$;

CREATE OR REPLACE FUNCTION require_visible(after_batch bigint, visible_batch bigint) RETURNS bigint
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF after_batch <= visible_batch THEN
    RETURN after_batch;
  END IF;
  RAISE no_data_found USING MESSAGE = format('after_batch=%s must be at most visible_batch=%s; read the view totals, and continue after its _batch', after_batch, visible_batch);
END $$;

CREATE OR REPLACE VIEW changes AS
${changes.all};

-- The driver splits no statement after BEGIN ATOMIC, so this one is last.
CREATE OR REPLACE FUNCTION find_changes(after_batch bigint) RETURNS SETOF changes
LANGUAGE sql STABLE SET jit = off
BEGIN ATOMIC
${changes.later};
END
