-- Runs whenever a shard opens. Unlike the view, this function cannot take a deleted batch for one without changes.
CREATE OR REPLACE FUNCTION require_history(is_complete boolean, after_batch bigint) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF is_complete THEN
    RETURN true;
  END IF;
  RAISE no_data_found USING MESSAGE = format('the history lacks batches after after_batch=%s; read the view totals, and continue after its _batch', after_batch);
END $$;

-- The driver splits no statement after BEGIN ATOMIC, so this one is last.
CREATE OR REPLACE FUNCTION find_changes(after_batch bigint) RETURNS SETOF changes
LANGUAGE sql STABLE SET jit = off
BEGIN ATOMIC
  SELECT * FROM changes
  WHERE _batch > find_changes.after_batch AND (
    SELECT require_history(count(*) = ${shardCount} * ((SELECT get_visible_batch()) - find_changes.after_batch), find_changes.after_batch)
    FROM history_log WHERE batch > find_changes.after_batch AND batch <= (SELECT get_visible_batch()));
END
