package io.tallystream.postgresql;

import io.tallystream.api.sink.SinkSpec;
import io.tallystream.api.sink.StaleTokenException;
import io.tallystream.api.sink.WriteToken;
import java.io.IOException;
import java.sql.SQLException;

/** A shard's row in the table {@code shards}. Its lock orders all writes of the shard. */
record ShardRow(WriteToken token, long publishedBatch, long planHash, boolean reseeding) {
  enum Lock {
    /** For writes that add rows, which may run on several connections at once. */
    SHARED(" FOR SHARE"),
    /** For writes that change the shard's row. */
    EXCLUSIVE(" FOR UPDATE");

    private final String clause;

    Lock(String clause) {
      this.clause = clause;
    }
  }

  /** After waiting for a lock, PostgreSQL returns the row as its holder left it. */
  static ShardRow readRow(Session session, SinkSpec spec, Lock lock)
      throws SQLException, IOException {
    return session
        .queryRows(
            row ->
                new ShardRow(
                    new WriteToken(row.getLong(1), row.getLong(2)),
                    row.getLong(3),
                    row.getLong(4),
                    row.getBoolean(5)),
            "SELECT epoch, generation, published_batch, plan_hash, reseeding FROM shards WHERE shard = ?"
                + lock.clause,
            spec.shardIndex())
        .stream()
        .findFirst()
        .orElseThrow(
            () -> new IOException("the table shards has no row for shard=" + spec.shardIndex()));
  }

  /** Returns this row, or throws if {@code offered} is not its token. */
  ShardRow checkToken(WriteToken offered) throws StaleTokenException {
    if (!offered.equals(token)) {
      throw new StaleTokenException(offered, token);
    }
    return this;
  }
}
