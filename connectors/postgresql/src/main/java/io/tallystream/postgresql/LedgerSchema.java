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
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates or upgrades the schema, and checks that an existing one is whole and this ledger's. */
final class LedgerSchema {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerSchema.class);
  private static final int FORMAT_VERSION = 4;
  private static final String DATA_TABLES =
      "partitions,commits,total_chunks,reject_chunks,history_log,audit_log";
  private static final String FORMAT_1_TABLES = "shards," + DATA_TABLES;
  private static final String TABLES = FORMAT_1_TABLES + ",instance";
  private static final String FIRST_VIEW_BATCH =
      "CASE WHEN current_setting('tallystream.allow_incomplete_history', true) = 'on' THEN get_first_history_batch() ELSE 1 END";
  private static final String FIRST_FOUND_BATCH =
      "require_visible(find_changes.after_batch, get_visible_batch()) + 1";

  private final DatabaseUrl url;
  private final String schemaName;
  private final SinkSpec spec;
  private final long leaseMillis;

  LedgerSchema(DatabaseUrl url, SinkSpec spec, long leaseMillis) {
    this.leaseMillis = leaseMillis;
    this.url = url;
    schemaName = url.getSchemaName();
    this.spec = spec;
  }

  static boolean isCreated(Session session) throws SQLException {
    return session
        .findLong(
            "SELECT 1 FROM pg_tables WHERE schemaname = current_schema() AND tablename = 'shards'")
        .isPresent();
  }

  /**
   * Returns the id of this copy of the data, as format-2.sql explains. The call is one transaction,
   * so an interrupted upgrade changes nothing.
   *
   * @param damagedInstanceId a copy that is emptied, so that the cluster rebuilds it
   * @throws IllegalStateException if the schema holds another ledger
   */
  long openInstance(Session session, long damagedInstanceId) throws SQLException, IOException {
    // All shards start at once, and the first one creates everything.
    lockSchema(session);
    if (!isCreated(session)) {
      createFormat1(session);
    }
    // The lock of this read keeps a restore from loading rows until the transaction ends.
    List<String> stored =
        session.queryRows(row -> row.getString(1), "SELECT identity FROM shards ORDER BY shard");
    int storedVersion =
        IntStream.range(1, FORMAT_VERSION)
            .filter(version -> stored.contains(formatIdentity(version, spec.shardIndex())))
            .findFirst()
            .orElse(FORMAT_VERSION);
    String expected = formatIdentity(storedVersion, spec.shardIndex());
    if (!stored.isEmpty() && !stored.contains(expected)) {
      throw new IllegalStateException(
          "PostgreSQL schema %s holds the ledger %s, but this shard is [%s]"
              .formatted(schemaName, stored, expected));
    }
    if (storedVersion == FORMAT_VERSION
        && stored.size() > spec.shardCount()
        && stored.stream().distinct().count() == spec.shardCount()) {
      // A user's view kept a restore from dropping the tables, so it appended the dump's rows.
      eraseData(session);
      session.executeScript("TRUNCATE instance; " + formatScript("repair.sql"));
    } else {
      checkComplete(session, storedVersion == 1, stored.size());
    }
    if (storedVersion < FORMAT_VERSION) {
      lockForUpgrade(session, storedVersion == 1 ? FORMAT_1_TABLES : TABLES);
      JobSchemas schemas = spec.schemas();
      LedgerSchema initial =
          new LedgerSchema(
              url,
              spec.withSchemas(
                  schemas.evolveSchemas(
                      schemas.inputSchema().getInitialFields(), schemas.outputSchema())),
              leaseMillis);
      for (int version = storedVersion + 1; version <= FORMAT_VERSION; version++) {
        session.executeScript(initial.formatScript("format-" + version + ".sql"));
      }
      for (String script : List.of("views.sql", "added-fields.sql", "rejects.sql")) {
        session.executeScript(initial.formatScript(script));
      }
    }
    RejectColumns columns = RejectColumns.readColumns(session, spec.schemas());
    if (!columns.formatMissingColumns().isEmpty()) {
      lockRejects(session);
      session.executeScript(columns.formatMissingColumns() + formatScript("rejects.sql", columns));
    }
    if (columns.isTriggerOutdated(session)) {
      session.executeScript(formatScript("added-fields.sql", columns));
    }
    long instanceId = session.findLong("SELECT get_instance_id()").orElseThrow();
    if (instanceId != 0 && instanceId != damagedInstanceId) {
      return instanceId;
    }
    if (instanceId != 0) {
      eraseData(session);
    }
    warnOfUnsafeSettings(session);
    session.executeUpdate("DELETE FROM instance");
    return session
        .findLong(
            """
            INSERT INTO instance (id, database_oid)
            SELECT hashtextextended(gen_random_uuid()::text, 0) | 1, oid FROM pg_database WHERE datname = current_database()
            RETURNING id
            """)
        .orElseThrow();
  }

  /** Serializes the shards' changes of the schema, until the transaction ends. */
  void lockSchema(Session session) throws SQLException {
    session.findLong(
        "SELECT 1 FROM pg_advisory_xact_lock(hashtext('tallystream'), hashtext(?))", schemaName);
  }

  /**
   * Takes every lock at once, in a reader's order. A reader that arrived later could hold a view
   * while it waits for a table, and the server would resolve that deadlock against the upgrade.
   */
  private static void lockForUpgrade(Session session, String tables) throws SQLException {
    for (String view :
        List.of("manifest_runs", "manifests", "rejects", "changes", "totals", "status")) {
      // This changes nothing. LOCK would also lock the view's tables.
      session.executeScript("ALTER VIEW IF EXISTS " + view + " RESET (check_option)");
    }
    session.executeScript("LOCK " + tables);
  }

  /** Waits only for the transactions that have read {@code rejects} or {@code changes}. */
  private void lockRejects(Session session) throws SQLException {
    List<Long> processIds =
        session.queryRows(
            row -> row.getLong(1),
            """
            SELECT DISTINCT pid FROM pg_locks JOIN pg_database ON pg_database.oid = database
            WHERE datname = current_database() AND relation = 'reject_chunks'::regclass AND pid <> pg_backend_pid()
            """);
    if (!processIds.isEmpty()) {
      LOGGER.warn(
          "PostgreSQL schema {} needs a column for an appended field, so no batch is published until the transactions of pids={} have ended",
          schemaName,
          processIds);
    }
    session.executeScript("ALTER VIEW IF EXISTS rejects RESET (check_option); LOCK reject_chunks");
  }

  /** A restore commits table by table, and creates primary keys and triggers after all rows. */
  private void checkComplete(Session session, boolean format1, int shardRowCount)
      throws SQLException, IOException {
    List<String> incompleteTables =
        session.queryRows(
            row -> row.getString(1),
            """
            SELECT name FROM unnest(string_to_array(?, ',')) name, to_regclass(format('%I.%I', ?::text, name)) relation
            WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND contype = 'p')
              OR (SELECT count(*) FROM pg_trigger WHERE tgrelid = relation AND tgname IN ('refuse_foreign_write', 'set_checksums'))
                <> CASE WHEN ? THEN 0 WHEN name LIKE '%chunks' THEN 2 ELSE 1 END
            """,
            format1 ? FORMAT_1_TABLES : TABLES,
            schemaName,
            format1);
    if (!incompleteTables.isEmpty() || shardRowCount != spec.shardCount()) {
      throw new IOException(
          "PostgreSQL schema %s is incomplete: it has %s of %s shards, and the tables %s lack a primary key or trigger. If no restore is running, drop the schema, and the cluster rebuilds it"
              .formatted(schemaName, shardRowCount, spec.shardCount(), incompleteTables));
    }
  }

  /**
   * Empties all shards, because unlike DELETE, TRUNCATE reads no damaged page. Older snapshots see
   * truncated tables as empty, so {@code shards} is truncated too, which makes their queries fail.
   */
  private void eraseData(Session session) throws SQLException {
    LOGGER.error("PostgreSQL schema {} is damaged, and is emptied to be rebuilt", schemaName);
    session.executeScript("LOCK shards");
    String shardRows =
        session
            .queryRows(row -> row.getString(1), "SELECT array_agg(s)::text FROM shards s")
            .get(0);
    session.executeScript("TRUNCATE " + FORMAT_1_TABLES);
    session.executeUpdate(
        """
        INSERT INTO shards (shard, identity, epoch, generation)
        SELECT shard, identity, max(epoch), max(generation) + 1
        FROM unnest(?::text::shards[]) GROUP BY shard, identity
        """,
        shardRows);
    insertPartitions(session);
  }

  private void warnOfUnsafeSettings(Session session) throws SQLException {
    if (session.findLong("SELECT 1 WHERE current_setting('fsync') = 'off'").isPresent()) {
      LOGGER.warn("The PostgreSQL server has fsync=off, so a power loss can corrupt the ledger");
    }
    if (session.findLong("SELECT 1 WHERE current_setting('data_checksums') = 'off'").isPresent()) {
      LOGGER.warn(
          "The PostgreSQL server has data_checksums=off, so only damage to totals, rejects and manifests is detected");
    }
    if (url.isUnverifiedRemote()) {
      LOGGER.warn("The ledger URL lacks sslmode=verify-full, so the server is not authenticated");
    }
  }

  private void createFormat1(Session session) throws SQLException, IOException {
    // IF NOT EXISTS would need the right to create schemas even if this one exists.
    if (session.findLong("SELECT 1 FROM pg_namespace WHERE nspname = ?", schemaName).isEmpty()) {
      session.executeScript("CREATE SCHEMA \"%s\"".formatted(schemaName));
    }
    session.executeScript(formatScript("format-1.sql"));
    for (int shardIndex = 0; shardIndex < spec.shardCount(); shardIndex++) {
      session.executeUpdate(
          "INSERT INTO shards (shard, identity) VALUES (?, ?)",
          shardIndex,
          formatIdentity(1, shardIndex));
    }
    insertPartitions(session);
  }

  private void insertPartitions(Session session) throws SQLException {
    session.executeUpdate(
        "INSERT INTO partitions SELECT partition, partition % ?, 0, 0 FROM generate_series(0, ? - 1) partition",
        spec.shardCount(), spec.partitionCount());
  }

  /** For a script that uses no added field. */
  String formatScript(String resourceName) throws IOException {
    return formatScript(resourceName, new RejectColumns(spec.schemas(), Map.of()));
  }

  String formatScript(String resourceName, RejectColumns rejectColumns) throws IOException {
    JobSchemas schemas = spec.schemas();
    Map<String, String> values = new TreeMap<>();
    SqlFields.putPlaceholders(values, "output", schemas.outputSchema());
    SqlFields.putPlaceholders(values, "reject", schemas.getRejectSchema().getInitialFields());
    rejectColumns.putPlaceholders(values);
    SqlFields.putLookupPlaceholders(values, schemas);
    Map.of(
            "output",
            ChunkChecksums.forTotals(schemas),
            "reject",
            ChunkChecksums.forRejects(rejectColumns))
        .forEach(
            (prefix, checksums) -> {
              values.put(prefix + ".checksums", checksums.formatChecksums("new"));
              values.put(prefix + ".checked", checksums.formatCheckedTable());
            });
    values.put("audit.runHash", AuditLog.RUN_HASH);
    values.put("audit.runCheck", AuditLog.RUN_CHECK);
    values.put("audit.rowDigest", AuditLog.ROW_DIGEST);
    values.put("tables", TABLES);
    values.put("leaseMillis", Long.toString(leaseMillis));
    values.put("keys", SqlFields.joinFields(schemas.keyFieldCount(), index -> "f" + index));
    values.put("partitionCount", Integer.toString(spec.partitionCount()));
    values.put("shardCount", Integer.toString(spec.shardCount()));
    String changedRows = readResource("changed-rows.sql");
    String script =
        readResource(resourceName)
            .replace("${changes.all}", changedRows.replace("${firstBatch}", FIRST_VIEW_BATCH))
            .replace("${changes.later}", changedRows.replace("${firstBatch}", FIRST_FOUND_BATCH));
    for (Map.Entry<String, String> value : values.entrySet()) {
      script = script.replace("${" + value.getKey() + "}", value.getValue());
    }
    return script;
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input = Objects.requireNonNull(LedgerSchema.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  /** The tables and functions also depend on the partition fields and the input schema. */
  private String formatIdentity(int formatVersion, int shardIndex) {
    JobSchemas schemas = spec.schemas();
    return "format=%s %s partitionFields=%s inputFields=%s"
        .formatted(
            formatVersion,
            new SinkSpec(
                    spec.clusterId(), shardIndex, spec.shardCount(), spec.partitionCount(), schemas)
                .getIdentity(),
            schemas.partitionFieldCount(),
            schemas.inputSchema().getInitialFields().fields().stream()
                .map(field -> field.name() + ":" + field.type())
                .toList());
  }
}
