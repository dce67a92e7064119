-- Runs at feature level 5, once for each opening of a shard. Replacing a function waits for no reader.

-- Fails unless the totals are complete, and no reader had seen later ones when the statement started.
-- A transaction with one snapshot sees no renewal of the lease, so its own start counts instead.
-- Neither does a cursor, so its creation counts. A commit reads the rest of its transaction's WITH HOLD cursors, and the latest counts.
-- As in the server's parser, an unquoted cursor name has only its ASCII letters folded, and the cast to name truncates it.
-- A clock that was set back to before the lease's start says nothing about its end.
CREATE OR REPLACE FUNCTION get_visible_batch() RETURNS bigint
LANGUAGE sql STABLE PARALLEL SAFE
RETURN (
  SELECT coalesce(
    raise_unavailable(CASE
      WHEN count(*) <> ${shardCount} OR bool_or(reseeding) OR min(published_batch) < max(reseeded_batch)
        THEN 'the ledger is being rebuilt; retry later'
      WHEN count(*) FILTER (WHERE confirmed_instance_id = (SELECT get_instance_id()) AND lease_end_time > CASE
            WHEN current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN now()
            WHEN lease_end_time > statement_timestamp() THEN statement_timestamp()
            ELSE coalesce((
              SELECT max(creation_time)
              FROM pg_cursors, regexp_replace(current_query(), '("([^"]|"")*")|''[^'']*''|--[^\n]*|/\*([^*]|\*+[^*/])*\*+/', '\1 ', 'g') code
              WHERE regexp_replace(code, '"[^"]*"', '""', 'g') !~ ';\s*\S' AND CASE
                WHEN code ~* '^\s*(fetch|move)\M'
                  THEN name = coalesce(replace(substring(code FROM '"(.*)"'), '""', '"'), lower(substring(code FROM '([^\s;]+)\s*;?\s*$') COLLATE "C"))::name
                WHEN code ~* '^\s*(commit|end)\M' THEN is_holdable AND creation_time >= now() AND pg_trigger_depth() = 0
                ELSE statement = current_query()
              END), statement_timestamp())
          END AND lease_end_time <= clock_timestamp() + ${leaseMillis} * interval '1 millisecond') <> ${shardCount}
          AND current_setting('tallystream.allow_unconfirmed', true) IS DISTINCT FROM 'on'
        THEN 'the cluster has not confirmed that this server has the latest totals; retry once it is running,'
          ' or accept possibly old totals with SET tallystream.allow_unconfirmed = on'
    END),
    min(published_batch))
  FROM shards);
