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
 * on a server that has become unreachable, so it is a lease. Used by one thread at a time.
 */
final class Confirmation {
  private static final long RENEWAL_INTERVAL_MILLIS = Timeouts.RETRY_MILLIS;

  /**
   * {@code now()} is the transaction's start, which the server has acknowledged, so a statement
   * that a paused server runs late extends nothing.
   */
  private static final String EXTEND_LEASE =
      "UPDATE shards SET lease_end_time = now() + ? * interval '1 millisecond' WHERE shard = ? AND epoch = ?";

  private final SinkSpec spec;
  private final ConnectionPool pool;
  private final PostgresOptions.Lease lease;
  private final LeaseExpiryRecorder expiryRecorder;
  private long lastRenewalNanos = System.nanoTime();

  Confirmation(
      SinkSpec spec,
      ConnectionPool pool,
      PostgresOptions.Lease lease,
      LeaseExpiryRecorder expiryRecorder) {
    this.expiryRecorder = expiryRecorder;
    this.spec = spec;
    this.pool = pool;
    this.lease = lease;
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
                        SELECT 1 FROM shards WHERE shard = ?
                          AND (confirmed_instance_id = get_instance_id() AND now() < lease_end_time) IS NOT TRUE
                        """,
                        spec.shardIndex()))
            .isPresent();
    if (mayHaveMoved) {
      try {
        TimeUnit.MILLISECONDS.sleep(lease.expiryWaitMillis() - getMillisSince(openStartNanos));
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for a lease to expire");
      }
    }
  }

  void setConfirmed(WriteToken token, boolean confirmed) throws IOException {
    lastRenewalNanos = System.nanoTime();
    long changedCount =
        pool.runWrite(
            session -> {
              ShardRow.readRow(session, spec, Lock.EXCLUSIVE).checkToken(token);
              session.executeUpdate(
                  "UPDATE shards SET confirmed_instance_id = CASE WHEN ? THEN get_instance_id() END WHERE shard = ?",
                  confirmed,
                  spec.shardIndex());
              return extendLease(session, token);
            });
    watchExpiry(changedCount);
  }

  void renewIfDue(WriteToken token) throws IOException {
    long elapsedMillis = getMillisSince(lastRenewalNanos);
    if (elapsedMillis >= RENEWAL_INTERVAL_MILLIS) {
      lastRenewalNanos = System.nanoTime();
      // After a pause of this process, the first fences may be older than its replacement.
      if (elapsedMillis < lease.durationMillis()) {
        watchExpiry(pool.runWrite(session -> extendLease(session, token)));
      }
    }
  }

  /** Without a wait for the former lease, its expiry protects no reader. */
  private void watchExpiry(long extendedLeaseCount) {
    if (extendedLeaseCount > 0 && lease.expiryWaitMillis() > 0) {
      expiryRecorder.startIfEnded();
    }
  }

  private long extendLease(Session session, WriteToken token) throws SQLException {
    return session.executeUpdate(
        EXTEND_LEASE, lease.durationMillis(), spec.shardIndex(), token.epoch());
  }

  private static long getMillisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
