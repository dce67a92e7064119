package io.tallystream.postgresql;

import io.tallystream.protocol.config.Timeouts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects among a URL's hosts the primary that was promoted last. The driver takes the first host
 * that accepts writes, which a former primary does too. Two standbys that were promoted without a
 * shared archive have equal timelines, and the first in the URL wins.
 */
final class PrimarySelector {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrimarySelector.class);

  /** A WAL file's name starts with the timeline, which every promotion raises. */
  private static final String SELECT_TIMELINE =
      "SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint";

  /**
   * @param database has one host
   * @param timeline 0 if there was no other host to compare with
   */
  record Primary(Database database, long timeline) {}

  private final List<Database> hosts;

  PrimarySelector(Database database) {
    hosts =
        database.url().splitByHost().stream()
            .map(url -> new Database(url, database.passwordFile()))
            .toList();
  }

  boolean hasSeveralHosts() {
    return hosts.size() > 1;
  }

  Primary selectPrimary() throws IOException {
    return hasSeveralHosts() ? findLatestPrimary(hosts) : new Primary(hosts.get(0), 0);
  }

  /**
   * Closes {@code pool} when a later primary answers, so that all shards end on one server. Throws
   * once the pool is closed.
   */
  Void watchOtherHosts(Primary current, ConnectionPool pool)
      throws IOException, InterruptedException {
    List<Database> others =
        hosts.stream().filter(host -> !host.equals(current.database())).toList();
    while (true) {
      Thread.sleep(Timeouts.RESTART_MILLIS);
      pool.checkOpen();
      try {
        Primary other = findLatestPrimary(others);
        if (isPreferred(other, current)) {
          pool.closePool(
              "PostgreSQL with timeline=%d was replaced by %s with timeline=%d"
                  .formatted(current.timeline(), other.database().url(), other.timeline()));
        }
      } catch (IOException failure) {
        LOGGER.debug("No other host is a primary", failure);
      }
    }
  }

  private boolean isPreferred(Primary candidate, Primary other) {
    return candidate.timeline() == other.timeline()
        ? hosts.indexOf(candidate.database()) < hosts.indexOf(other.database())
        : candidate.timeline() > other.timeline();
  }

  private Primary findLatestPrimary(List<Database> candidates) throws IOException {
    Primary latest = null;
    List<String> failures = new ArrayList<>();
    for (Database candidate : candidates) {
      try (ConnectionPool pool = new ConnectionPool(candidate)) {
        long timeline = pool.runRead(session -> session.executeScript(SELECT_TIMELINE));
        Primary primary = new Primary(candidate, timeline);
        if (latest == null || isPreferred(primary, latest)) {
          latest = primary;
        }
      } catch (IOException failure) {
        failures.add(String.valueOf(failure.getMessage()));
      }
    }
    if (latest == null) {
      throw new IOException("no host is a reachable primary: " + String.join("; ", failures));
    }
    return latest;
  }
}
