package io.tallystream.postgresql;

import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.postgresql.ShardRow.Lock;
import io.tallystream.protocol.config.Timeouts;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;

/**
 * A shard's statement to SQL readers that this server has the latest totals. It cannot be revoked
 * on a server that has become unreachable, so where a failover is possible, it is a lease. Used by
 * one thread at a time.
 */
final class Confirmation {
  private static final long LEASE_MILLIS = Timeouts.RESTART_MILLIS;
  private static final long RENEWAL_INTERVAL_MILLIS = Timeouts.RETRY_MILLIS;

  /** Also covers a former holder's last renewal, which may follow its replacement. */
  private static final long EXPIRY_WAIT_MILLIS = LEASE_MILLIS + Timeouts.REPORT_MILLIS;

  /**
   * {@code now()} is the transaction's start, which the server has acknowledged, so a statement
   * that a paused server runs late extends nothing. A physical WAL sender has no database. A
   * standby that restores archived WAL never connects.
   */
  private static final String EXTEND_LEASE =
      """
      UPDATE shards SET lease_end_time = now() + ? * interval '1 millisecond'
      WHERE shard = ? AND epoch = ? AND (? OR isfinite(lease_end_time)
        OR current_setting('archive_mode') <> 'off'
        OR EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT temporary)
        OR EXISTS (SELECT FROM pg_stat_replication sender JOIN pg_stat_activity USING (pid)
          WHERE datid IS NULL AND sender.application_name <> 'pg_basebackup'))
      """;

  private final SinkSpec spec;
  private final ConnectionPool pool;
  private final boolean hasSeveralHosts;
  private long lastRenewalNanos = System.nanoTime();

  Confirmation(SinkSpec spec, ConnectionPool pool, boolean hasSeveralHosts) {
    this.spec = spec;
    this.pool = pool;
    this.hasSeveralHosts = hasSeveralHosts;
  }

  /**
   * Returns once no other server can have a lease of this shard.
   *
   * @param openStartNanos a {@link System#nanoTime} after the shard's previous sink was closed
   */
  void waitForFormerLease(long openStartNanos) throws IOException {
    boolean mayHaveMoved =
        pool.runRead(
                session ->
                    session.findLong(
                        """
                        SELECT 1 FROM shards WHERE shard = ? AND (? OR isfinite(lease_end_time))
                          AND (confirmed_instance_id = get_instance_id() AND now() < lease_end_time) IS NOT TRUE
                        """,
                        spec.shardIndex(),
                        hasSeveralHosts))
            .isPresent();
    if (mayHaveMoved) {
      try {
        TimeUnit.MILLISECONDS.sleep(EXPIRY_WAIT_MILLIS - getMillisSince(openStartNanos));
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for a lease to expire");
      }
    }
  }

  void setConfirmed(WriteToken token, boolean confirmed) throws IOException {
    lastRenewalNanos = System.nanoTime();
    pool.runWrite(
        session -> {
          ShardRow.readRow(session, spec, Lock.EXCLUSIVE).checkToken(token);
          session.executeUpdate(
              "UPDATE shards SET confirmed_instance_id = CASE WHEN ? THEN get_instance_id() END WHERE shard = ?",
              confirmed,
              spec.shardIndex());
          return extendLease(session, token);
        });
  }

  void renewIfDue(WriteToken token) throws IOException {
    long elapsedMillis = getMillisSince(lastRenewalNanos);
    if (elapsedMillis >= RENEWAL_INTERVAL_MILLIS) {
      lastRenewalNanos = System.nanoTime();
      // After a pause of this process, the first fences may be older than its replacement.
      if (elapsedMillis < LEASE_MILLIS) {
        pool.runWrite(session -> extendLease(session, token));
      }
    }
  }

  private long extendLease(Session session, WriteToken token) throws SQLException {
    return session.executeUpdate(
        EXTEND_LEASE, LEASE_MILLIS, spec.shardIndex(), token.epoch(), hasSeveralHosts);
  }

  private static long getMillisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
