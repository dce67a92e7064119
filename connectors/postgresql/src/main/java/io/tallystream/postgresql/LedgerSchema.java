package io.tallystream.postgresql;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.SinkSpec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the objects of schema.sql, and checks that existing ones belong to this ledger. */
final class LedgerSchema {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerSchema.class);
  private static final int FORMAT_VERSION = 1;

  private LedgerSchema() {}

  static boolean isCreated(Session session) throws SQLException {
    return session
        .findLong(
            "SELECT 1 FROM pg_tables WHERE schemaname = current_schema() AND tablename = 'shards'")
        .isPresent();
  }

  /** Throws {@link IllegalStateException} if the schema holds another ledger. */
  static void prepareSchema(Session session, String schemaName, SinkSpec spec)
      throws SQLException, IOException {
    // All shards start at once, and the first one creates everything.
    session.findLong(
        "SELECT 1 FROM pg_advisory_xact_lock(hashtext('tallystream'), hashtext(?))", schemaName);
    if (!isCreated(session)) {
      createObjects(session, schemaName, spec);
    }
    String expected = formatIdentity(spec, spec.shardIndex());
    List<String> stored =
        session.queryRows(row -> row.getString(1), "SELECT identity FROM shards ORDER BY shard");
    if (!stored.contains(expected)) {
      throw new IllegalStateException(
          "PostgreSQL schema %s holds the ledger %s, but this shard is [%s]"
              .formatted(schemaName, stored, expected));
    }
    if (session.findLong("SELECT 1 WHERE current_setting('fsync') = 'off'").isPresent()) {
      LOGGER.warn("The PostgreSQL server has fsync=off, so a power loss can corrupt the ledger");
    }
  }

  private static void createObjects(Session session, String schemaName, SinkSpec spec)
      throws SQLException, IOException {
    // IF NOT EXISTS would need the right to create schemas even if this one exists.
    if (session.findLong("SELECT 1 FROM pg_namespace WHERE nspname = ?", schemaName).isEmpty()) {
      session.executeScript("CREATE SCHEMA \"%s\"".formatted(schemaName));
    }
    session.executeScript(formatScript(spec));
    for (int shardIndex = 0; shardIndex < spec.shardCount(); shardIndex++) {
      session.executeUpdate(
          "INSERT INTO shards (shard, identity) VALUES (?, ?)",
          shardIndex,
          formatIdentity(spec, shardIndex));
    }
    session.executeUpdate(
        "INSERT INTO partitions SELECT partition, partition % ?, 0, 0 FROM generate_series(0, ? - 1) partition",
        spec.shardCount(), spec.partitionCount());
  }

  private static String formatScript(SinkSpec spec) throws IOException {
    JobSchemas schemas = spec.schemas();
    Map<String, String> values = new TreeMap<>();
    SqlFields.putPlaceholders(values, "output", schemas.outputSchema());
    SqlFields.putPlaceholders(values, "reject", schemas.getRejectSchema());
    SqlFields.putLookupPlaceholders(values, schemas);
    values.put("keys", SqlFields.joinFields(schemas.keyFieldCount(), index -> "f" + index));
    values.put("partitionCount", Integer.toString(spec.partitionCount()));
    values.put("shardCount", Integer.toString(spec.shardCount()));
    try (InputStream input =
        Objects.requireNonNull(LedgerSchema.class.getResourceAsStream("schema.sql"))) {
      String script = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      for (Map.Entry<String, String> value : values.entrySet()) {
        script = script.replace("${" + value.getKey() + "}", value.getValue());
      }
      return script;
    }
  }

  /** The tables and functions also depend on the partition fields and the input schema. */
  private static String formatIdentity(SinkSpec spec, int shardIndex) {
    JobSchemas schemas = spec.schemas();
    return "format=%s %s partitionFields=%s inputFields=%s"
        .formatted(
            FORMAT_VERSION,
            new SinkSpec(
                    spec.clusterId(), shardIndex, spec.shardCount(), spec.partitionCount(), schemas)
                .getIdentity(),
            schemas.partitionFieldCount(),
            schemas.inputSchema().fields().stream()
                .map(field -> field.name() + ":" + field.type())
                .toList());
  }
}
