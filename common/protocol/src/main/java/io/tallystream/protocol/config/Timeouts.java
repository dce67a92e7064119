package io.tallystream.protocol.config;

/**
 * The time scale of all roles. A role uses the value whose meaning fits instead of a number of its
 * own, so that the two ends of a protocol agree; see journal/settings-and-timeouts.md.
 */
public final class Timeouts {
  /** The default time between polls, and so the precision of what one node knows of another. */
  public static final long POLL_MILLIS = 100;

  /** The default silence after which a node of an idle cluster is suspected. */
  public static final long FAILURE_MILLIS = 3 * POLL_MILLIS;

  /** The delay before a small request that had no effect is repeated. */
  public static final long RETRY_MILLIS = 5 * POLL_MILLIS;

  /** The time between periodic reports and samples, which is the default batch interval. */
  public static final long REPORT_MILLIS = 10 * POLL_MILLIS;

  /** The time in which a change has taken effect on every node and has been reported. */
  public static final long SETTLE_MILLIS = 2 * REPORT_MILLIS;

  /** The longest pause after which a process is still expected to resume with its state. */
  public static final long MAX_PAUSE_MILLIS = 10 * FAILURE_MILLIS;

  /** The time in which a process restarts and rejoins the cluster. */
  public static final long RESTART_MILLIS = 5_000;

  /** The time after which a fault is no restart: what waits for it is given up or reported. */
  public static final long LOSS_MILLIS = 2 * RESTART_MILLIS;

  /** Expiry time stops until a limited site's retry is due, so a site must renew a longer wait. */
  public static final int MAX_SITE_DELAY_MILLIS = 10_000;

  /** How long a resend waits for an unreachable or unreadable copy that may be its original. */
  public static final long ORIGINAL_MILLIS = 60_000;

  /** How long an outage or an earlier fault still affects decisions. */
  public static final long HISTORY_MILLIS = 120_000;

  private Timeouts() {}
}
