package io.tallystream.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.Commit;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.conformance.SinkDriver;
import io.tallystream.conformance.TestRows;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the documented views and functions as a SQL user would. */
class SqlViewsTest {
  @RegisterExtension static final ServerExtension SERVER = new ServerExtension();

  private static final JobSchemas SCHEMAS = TestRows.WIDE_SCHEMAS;
  private static final String FIELDS = "\"user\", partition, \"order\", batch, f0, \"select\"";
  private static final long NO_LIMIT = 1L << 40;

  private final Database database = SERVER.getServer().getDatabase().withNewSchema();
  private final List<SinkDriver> shards = new ArrayList<>();
  private Connection connection;

  @BeforeEach
  void openShards() throws Exception {
    for (int shard = 0; shard < 2; shard++) {
      shards.add(
          new SinkDriver(
              ServerExtension.createEagerFactory(database, NO_LIMIT),
              new SinkSpec("views", shard, 2, 5, SCHEMAS),
              shard));
      shards.get(shard).confirmSink();
    }
    connection = database.openConnection();
  }

  @AfterEach
  void closeShards() throws Exception {
    connection.close();
    for (SinkDriver shard : shards) {
      shard.close();
    }
  }

  @Test
  void showsTheLastBatchThatEveryShardPublished() throws Exception {
    assertThat(queryRows("SELECT visible_batch FROM status")).containsExactly(List.of(0L));
    shards.get(0).publishBatches(5);
    shards.get(1).publishBatches(4);
    shards.get(1).commitThrough(6, List.of(1, 3));
    assertTotals(4);
    for (SinkDriver shard : shards) {
      long batch = shard.getPublishedBatch();
      shard.compactStorage(new Retention(batch, batch, batch, 0));
    }
    assertThat(queryRows("SELECT DISTINCT snapshot_batch FROM partitions"))
        .containsExactly(List.of(4L));
    assertTotals(4);
    shards.get(1).publishBatches(1);
    assertTotals(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void showsAddedInputFieldsAndKeepsEarlierRejects(boolean hasSpareColumns) throws Exception {
    if (!hasSpareColumns) {
      int firstIndex = SCHEMAS.getRejectSchema().getFieldCount();
      for (int index = firstIndex; index < firstIndex + 2; index++) {
        ServerExtension.runSql(
            database, "ALTER TABLE reject_chunks DROP f%1$s, DROP s%1$s".formatted(index));
      }
    }
    publishEverywhere(3);
    List<List<Object>> earlierCount = queryRows("SELECT count(*) FROM rejects");
    assertThat(earlierCount).doesNotContain(List.of(0L));
    JobSchemas evolved =
        SCHEMAS.evolveSchemas(
            SCHEMAS
                .inputSchema()
                .appendFields(
                    List.of(
                        Field.ofString("apn").asOptional(),
                        Field.ofInteger("rat_type").asOptional())),
            SCHEMAS.outputSchema());
    Schema schema = evolved.getRejectSchema();
    Columns rejects = new Columns(schema, 1);
    rejects.setString(schema.getFieldIndex("apn"), rejects.addRows(1), "ims");
    rejects.setLong(schema.getFieldIndex("rat_type"), 0, 6);
    rejects.setString(schema.getFieldIndex("reason"), 0, "barred");
    PackedRows packed = PackedRows.encodeRows(rejects);

    for (SinkDriver shard : shards) {
      SinkSpec spec = shard.getSpec().withSchemas(evolved);
      try (Sink sink = ServerExtension.createEagerFactory(database, NO_LIMIT).openSink(spec)) {
        sink.loadState();
        for (int partition : spec.listPartitions()) {
          sink.commitPartitions(
              shard.getToken(),
              List.of(
                  new Commit(
                      shard.createCommit(partition, 4).summary(),
                      PackedRows.EMPTY,
                      PackedRows.EMPTY,
                      packed)));
        }
        sink.publishBatch(shard.getToken(), 4, 4, SinkDriver.createManifest(4));
        assertThat(sink.readOutput(4, spec.listPartitions(), Sink.Output.REJECTS).orElseThrow())
            .extracting(rows -> rows.bytes().asByteBuffer())
            .containsOnly(packed.bytes().asByteBuffer());
        for (int partition : spec.listPartitions()) {
          assertThat(sink.readOutput(3, List.of(partition), Sink.Output.REJECTS).orElseThrow())
              .extracting(PackedRows::rowCount)
              .containsExactly(shard.getCommit(partition, 3).rejects().rowCount());
        }
      }
    }

    queryRows("SELECT set_config('tallystream.allow_unconfirmed', 'on', false)");
    assertThat(queryRows("SELECT count(*) FROM rejects WHERE apn = '' AND rat_type = 0"))
        .isEqualTo(earlierCount);
    assertThat(queryRows("SELECT reason, apn, rat_type FROM rejects WHERE _batch = 4"))
        .hasSize(5)
        .containsOnly(List.of("barred", "ims", 6L));
  }

  @Test
  void addsAnInputFieldBesideAnOpenReadOfTheTotals() throws Exception {
    publishEverywhere(1);
    connection.setAutoCommit(false);
    queryRows("SELECT * FROM totals");
    JobSchemas evolved =
        SCHEMAS.evolveSchemas(
            SCHEMAS.inputSchema().appendFields(List.of(Field.ofString("apn").asOptional())),
            SCHEMAS.outputSchema());

    assertTimeoutPreemptively(
        Duration.ofMinutes(1),
        () ->
            ServerExtension.createEagerFactory(database, NO_LIMIT)
                .openSink(shards.get(0).getSpec().withSchemas(evolved))
                .close());

    assertThat(queryRows("SELECT DISTINCT apn FROM rejects")).containsExactly(List.of(""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rejects", "changes"})
  void addsInputFieldsBesideAnOpenReadOfTheRejectChunks(String view) throws Exception {
    publishEverywhere(1);
    connection.setAutoCommit(false);
    queryRows("SELECT * FROM " + view);
    JobSchemas evolved =
        SCHEMAS.evolveSchemas(
            SCHEMAS
                .inputSchema()
                .appendFields(
                    List.of(
                        Field.ofString("apn").asOptional(),
                        Field.ofInteger("rat_type").asOptional())),
            SCHEMAS.outputSchema());

    try (SinkDriver upgraded =
        assertTimeoutPreemptively(
            Duration.ofMinutes(1),
            () ->
                new SinkDriver(
                    ServerExtension.createEagerFactory(database, NO_LIMIT),
                    shards.get(0).getSpec().withSchemas(evolved),
                    0))) {
      connection.setAutoCommit(true);
      ServerExtension.waitUpToTimeout()
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                upgraded.compactStorage(new Retention(0, 0, NO_LIMIT, 0));
                assertThat(queryRows("SELECT DISTINCT apn, rat_type FROM rejects"))
                    .containsExactly(List.of("", 0L));
              });
    }
  }

  @Test
  void failsQueriesWhileTheClockPrecedesTheLease() throws Exception {
    queryRows(
        "UPDATE shards SET lease_end_time = lease_end_time + interval '10 minutes' RETURNING 1");
    assertThatThrownBy(() -> queryRows("SELECT * FROM totals"))
        .hasFieldOrPropertyWithValue("SQLState", "55000");
  }

  @Test
  void comparesTheLeaseWithTheCreationOfACursor() throws Exception {
    publishEverywhere(1);
    String join = "SELECT found.* FROM totals t, find_totals(t.\"user\", t.partition) found";
    int rowCount = queryRows(join).size();
    connection.setAutoCommit(false);
    queryRows(
        "UPDATE shards SET lease_end_time = clock_timestamp() + interval '10 seconds' RETURNING 1");
    new Session(connection)
        .executeScript(
            "DECLARE declared_page CURSOR FOR %1$s; DECLARE \"Quoted page\" CURSOR FOR %1$s; DECLARE held_page CURSOR WITH HOLD FOR %1$s"
                .formatted(join));
    List<String> cursorNames = List.of("Größe_Ä", "p".repeat(70), "\"a--1; /* 'b' */ \"\"c\"");
    for (String name : cursorNames) {
      new Session(connection).executeScript("DECLARE %s CURSOR FOR %s".formatted(name, join));
    }
    try (PreparedStatement statement = connection.prepareStatement(join)) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery();
      queryRows("SELECT pg_sleep_until(max(lease_end_time))::text FROM shards");

      new Session(connection).executeScript("DECLARE c CURSOR FOR " + join);
      assertThat(queryRows("FETCH ALL declared_page")).hasSize(rowCount);
      assertThat(queryRows("/* c; */ FETCH ALL FROM \"Quoted page\" -- c")).hasSize(rowCount);
      for (String name : cursorNames) {
        assertThat(queryRows("FETCH ALL FROM " + name)).as(name).hasSize(rowCount);
      }
      int fetchedCount = 0;
      while (rows.next()) {
        fetchedCount++;
      }
      assertThat(fetchedCount).isEqualTo(rowCount);
      for (String query : List.of("FETCH ALL c /* declared_page */", join)) {
        Savepoint savepoint = connection.setSavepoint();
        assertThatThrownBy(() -> queryRows(query)).hasFieldOrPropertyWithValue("SQLState", "55000");
        connection.rollback(savepoint);
      }
    }
    connection.commit();
    assertThat(queryRows("FETCH ALL held_page")).hasSize(rowCount);
  }

  @Test
  void findsEveryKeyByItsPartitionFields() throws Exception {
    publishEverywhere(3);
    shards.get(0).compactStorage(new Retention(2, 2, 0, 0));
    shards.get(0).publishBatches(1);
    Map<List<Object>, List<List<Object>>> rowsByPrefix =
        listExpectedTotals(3).stream().collect(Collectors.groupingBy(row -> row.subList(0, 2)));
    assertThat(rowsByPrefix.size()).isGreaterThan(40);
    for (Map.Entry<List<Object>, List<List<Object>>> entry : rowsByPrefix.entrySet()) {
      // The octal escape stands for U+0000 too, which no SQL text can name.
      if (!entry.getKey().get(0).equals("\\000")) {
        assertThat(
                queryRows("SELECT " + FIELDS + " FROM find_totals(?, ?)", entry.getKey().toArray()))
            .containsExactlyInAnyOrderElementsOf(entry.getValue());
      }
    }
    for (String absentDigits : List.of("1", "", "7x", " 7", "9".repeat(30))) {
      assertThat(queryRows("SELECT * FROM find_totals('a', ?)", absentDigits)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"INTEGER", "TIMESTAMP", "DATE"})
  void findsKeysOfOtherTypes(String typeName) throws Exception {
    Field key =
        Map.of(
                "INTEGER",
                Field.ofInteger("key"),
                "TIMESTAMP",
                Field.ofTimestamp("key"),
                "DATE",
                Field.ofDate("key"))
            .get(typeName);
    JobSchemas schemas =
        new JobSchemas(Schema.of(key), Schema.of(key, Field.ofInteger("total")), 1, 1);
    Database other = SERVER.getServer().getDatabase().withNewSchema();
    try (SinkDriver driver =
        new SinkDriver(
            ServerExtension.createEagerFactory(other, 0),
            new SinkSpec("keys", 0, 1, 7, schemas),
            1)) {
      driver.publishBatches(2);
      driver.confirmSink();
      String schemaName = other.url().getSchemaName();
      assertThat(
              queryRows(
                  "SELECT found.* FROM %1$s.totals, %1$s.find_totals(key) found"
                      .formatted(schemaName)))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(
              queryRows("SELECT * FROM %s.totals".formatted(schemaName)));
    }
  }

  @Test
  void showsChangesRejectsAndManifestsOfVisibleBatches() throws Exception {
    publishEverywhere(2);
    shards.get(0).publishBatches(1);
    List<List<Object>> expectedRejects = new ArrayList<>();
    List<List<Object>> expectedChanges = new ArrayList<>();
    for (int partition = 0; partition < 5; partition++) {
      SinkDriver shard = shards.get(partition % 2);
      Commit commit = shard.getCommit(partition, 2);
      expectedRejects.addAll(
          toSqlRows(
              SCHEMAS.getRejectSchema(),
              TestRows.unpackRows(SCHEMAS.getRejectSchema(), List.of(commit.rejects()))));
      expectedChanges.addAll(
          toSqlRows(
              SCHEMAS.outputSchema(),
              shard.keepLastRows(
                  TestRows.unpackRows(
                      SCHEMAS.outputSchema(), List.of(commit.rows(), commit.finalRows())))));
    }
    assertThat(
            queryRows(
                "SELECT site_id, stream_id, sequence, text, batch, reason FROM rejects WHERE _batch >= 2"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(expectedRejects);
    assertThat(queryRows("SELECT " + FIELDS + " FROM changes WHERE _batch >= 2"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(expectedChanges);
    assertThat(queryRows("SELECT * FROM manifests ORDER BY batch"))
        .containsExactly(
            List.of(1L, toTimestamp(1000), 10L, 1L, 4L, 2L),
            List.of(2L, toTimestamp(2000), 10L, 1L, 4L, 2L));
    assertThat(queryRows("SELECT * FROM manifest_runs ORDER BY batch"))
        .containsExactly(
            List.of(1L, 7L, Long.MAX_VALUE, 10L, 10L), List.of(2L, 7L, Long.MAX_VALUE, 20L, 10L));
  }

  @Test
  void keepsRejectsAndManifestsAfterTheHistoryIsDeleted() throws Exception {
    publishEverywhere(4);
    List<List<Object>> rejects = queryRows("SELECT * FROM rejects");
    shards.get(1).compactStorage(new Retention(4, 4, 4, 0));
    assertThat(queryRows("SELECT DISTINCT _batch FROM changes WHERE _batch > 3"))
        .containsExactly(List.of(4L));
    for (String filter :
        List.of("_batch > 2", "_batch = 1", "_batch > 2 AND \"user\" = 'absent'")) {
      assertThatThrownBy(() -> queryRows("SELECT count(*) FROM changes WHERE " + filter))
          .hasFieldOrPropertyWithValue("SQLState", "P0002");
    }
    queryRows("SELECT set_config('tallystream.allow_incomplete_history', 'on', false)");
    assertThat(queryRows("SELECT DISTINCT _batch FROM changes")).containsExactly(List.of(4L));
    assertThat(queryRows("SELECT DISTINCT _batch FROM find_changes(3)"))
        .containsExactly(List.of(4L));
    assertThat(queryRows("SELECT * FROM find_changes(4)")).isEmpty();
    assertThatThrownBy(() -> queryRows("SELECT * FROM find_changes(2)"))
        .hasFieldOrPropertyWithValue("SQLState", "P0002");
    assertThat(queryRows("SELECT * FROM rejects")).containsExactlyInAnyOrderElementsOf(rejects);
    assertThat(queryRows("SELECT * FROM manifests")).hasSize(4);
  }

  @Test
  void failsQueriesUntilAReseededShardHasCaughtUp() throws Exception {
    publishEverywhere(2);
    SinkDriver reseeded = shards.get(1);
    reseeded.discardCommits(true);
    assertRebuilding();
    reseeded.seedPartition(1, 3);
    reseeded.seedPartition(3, 2);
    reseeded.publishBatch(3);
    assertRebuilding();
    shards.get(0).publishBatches(1);
    assertTotals(3);
  }

  @Test
  void failsQueriesWhileNoPartitionIsSeeded() throws Exception {
    for (SinkDriver shard : shards) {
      shard.discardCommits(true);
    }
    assertRebuilding();
  }

  @Test
  void keepsALongTransactionAtOneBatchWithoutBlockingTheLedger() throws Exception {
    publishEverywhere(2);
    connection.setAutoCommit(false);
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    assertTotals(2);
    publishEverywhere(3);
    for (SinkDriver shard : shards) {
      shard.compactStorage(new Retention(5, 5, 5, 0));
    }
    assertTotals(2);
    connection.commit();
    assertTotals(5);
  }

  @Test
  void readsItsOwnTablesAfterARenameAndBesideTemporaryOnes() throws Exception {
    publishEverywhere(2);
    String query =
        "SELECT found.* FROM %1$s.totals t, %1$s.find_totals(t.\"user\", t.partition) found";
    String schemaName = database.url().getSchemaName();
    List<List<Object>> expectedRows = queryRows(query.formatted(schemaName));
    closeShards();
    connection = database.openConnection();
    new Session(connection)
        .executeScript("ALTER SCHEMA %s RENAME TO archive".formatted(schemaName));
    try (SinkDriver successor =
        new SinkDriver(
            ServerExtension.createEagerFactory(database, NO_LIMIT),
            new SinkSpec("successor", 0, 1, 5, SCHEMAS),
            9)) {
      successor.confirmSink();
      successor.publishBatches(1);
    }
    new Session(connection)
        .executeScript("CREATE TEMPORARY TABLE partitions (); CREATE TEMPORARY TABLE shards ()");
    assertThat(queryRows(query.formatted("archive")))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 8, 9, 16, 23})
  void hashesStringsAsTheJobDoes(int length) throws Exception {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    assertThat(queryRows("SELECT combine_hash(5, ?)", (Object) bytes))
        .containsExactly(List.of(KeyHash.combineBytes(5, ByteSlice.wrap(bytes))));
  }

  @Test
  void escapesMalformedUtf8() throws Exception {
    assertThat(
            queryRows(
                "SELECT decode_string(b) FROM unnest(ARRAY['\\x61ff', '\\xeda080', '\\xc080', '\\xf4908080', '\\xe282', '\\xf48fbfbf']::bytea[]) b"))
        .flatExtracting(row -> row)
        .containsExactly(
            "a\\377",
            "\\355\\240\\200",
            "\\300\\200",
            "\\364\\220\\200\\200",
            "\\342\\202",
            Character.toString(0x10FFFF));
  }

  private void publishEverywhere(int batchCount) throws IOException {
    for (SinkDriver shard : shards) {
      shard.publishBatches(batchCount);
    }
  }

  private void assertRebuilding() {
    for (String source : List.of("totals", "status", "find_totals('a', '7')")) {
      assertThatThrownBy(() -> queryRows("SELECT count(*), min(t::text) FROM " + source + " t"))
          .hasMessageContaining("being rebuilt");
    }
    assertThatThrownBy(() -> queryRows("SELECT count(*) FROM totals"))
        .hasMessageContaining("being rebuilt");
  }

  private void assertTotals(long batch) throws SQLException {
    assertThat(queryRows("SELECT " + FIELDS + " FROM totals"))
        .containsExactlyInAnyOrderElementsOf(listExpectedTotals(batch));
    assertThat(queryRows("SELECT DISTINCT _batch FROM totals")).containsExactly(List.of(batch));
  }

  private List<List<Object>> listExpectedTotals(long batch) {
    return toSqlRows(
        SCHEMAS.outputSchema(),
        IntStream.range(0, 5)
            .boxed()
            .flatMap(
                partition -> shards.get(partition % 2).getExpectedTotals(batch, partition).stream())
            .toList());
  }

  private static List<List<Object>> toSqlRows(Schema schema, List<List<Object>> rows) {
    return rows.stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(index -> toSqlValue(schema.getField(index), row.get(index)))
                    .toList())
        .toList();
  }

  private static Object toSqlValue(Field field, Object value) {
    return switch (field.type()) {
      case INTEGER -> value;
      case STRING -> value.equals("\0") ? "\\000" : value;
      case DIGITS -> Digits.decodeDigits((Long) value);
      case DATE -> LocalDate.ofEpochDay((Long) value);
      case TIMESTAMP -> toTimestamp((Long) value);
    };
  }

  private static OffsetDateTime toTimestamp(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).atOffset(ZoneOffset.UTC);
  }

  private List<List<Object>> queryRows(String sql, Object... parameters) throws SQLException {
    return new Session(connection)
        .queryRows(
            result -> {
              List<Object> row = new ArrayList<>();
              for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                row.add(
                    switch (result.getMetaData().getColumnTypeName(column)) {
                      case "date" -> result.getObject(column, LocalDate.class);
                      case "timestamptz" -> result.getObject(column, OffsetDateTime.class);
                      default -> result.getObject(column);
                    });
              }
              return row;
            },
            sql,
            parameters);
  }
}
