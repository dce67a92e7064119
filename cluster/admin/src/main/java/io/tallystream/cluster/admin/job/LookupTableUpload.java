package io.tallystream.cluster.admin.job;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.LookupTable;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.job.command.CommandValidator;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.engine.DistinctKeys;
import io.tallystream.engine.LookupChunks;
import io.tallystream.formats.FieldValues;
import io.tallystream.formats.RowReader;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.protocol.proto.LookupTableState;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams one version of a lookup table to a cluster. Nothing takes effect before the last chunk,
 * so a file with an error changes nothing.
 */
public final class LookupTableUpload {
  /**
   * The outcome of a load.
   *
   * @param version the batch in which the content takes effect
   */
  public record Result(String table, long rowCount, long version) {}

  /** What becomes of the table's present rows. */
  public enum Mode {
    /** Keeps those whose key is not loaded. */
    MERGE,
    /** Replaces them, unless the load lacks one of their keys or has no rows. */
    REPLACE,
    /** Deletes them, whichever keys are loaded. */
    REPLACE_ALLOWING_SHRINK
  }

  /**
   * Checks the changes of a load before they take effect. It throws {@link MalformedDataException}.
   */
  public interface ChangeCheck {
    /** Returns whether a present row stays in a table that is replaced without its key. */
    boolean isRetained(Columns presentRows, int presentIndex);

    /** Checks that the load's row {@code loadedIndex} may replace a present row. */
    void checkChange(Columns presentRows, int presentIndex, int loadedIndex);

    void recordDeletion(Columns presentRows, int presentIndex);

    /**
     * Runs after every present row, checks the additions and the deletions, and returns the
     * argument for {@link #guardKeys}.
     */
    NavigableMap<Long, Long> checkKeys(DistinctKeys loadedKeys) throws IOException;
  }

  private static final int TARGET_CHUNK_BYTES = 4 << 20;

  /** Few enough guards that they fit the last chunk beside its rows. */
  private static final int MAX_GUARD_COUNT = 250_000;

  /** Few enough rows that the longest strings keep a chunk below the payload limit. */
  private static final int ROWS_PER_READ = 8;

  /** A tenth of the time after which the leader aborts a load that sends no chunk. */
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final JobClient client;
  private final LongSupplier monotonicNanos;
  private final long jobVersionNumber;
  private final LookupTable table;
  private final String loadId = UUID.randomUUID().toString();
  private final LookupChunk.Builder lastChunk = LookupChunk.newBuilder().setLast(true);
  private final DistinctKeys keys;
  private final Columns rows;
  private @Nullable LookupTableUpload dependentLoad;
  private int chunkCount;
  private long lastChunkNanos;
  private long contentHash = 1;

  /** Throws a configuration error unless the cluster's job joins a table of that name. */
  public LookupTableUpload(JobClient client, String tableName) {
    this(client, tableName, System::nanoTime);
  }

  public LookupTableUpload(JobClient client, String tableName, LongSupplier monotonicNanos) {
    this.client = client;
    this.monotonicNanos = monotonicNanos;
    JobStatus status = client.getStatus();
    jobVersionNumber = status.version();
    table =
        CommandValidator.findTable(
            status.lookupTables().stream().map(JobStatus.Table::toDefinition).toList(), tableName);
    keys = new DistinctKeys(table);
    rows = new Columns(table.getSchema(), 0);
  }

  public LookupTable getTable() {
    return table;
  }

  /**
   * Sends all rows of {@code reader}.
   *
   * @throws MalformedDataException if a key is listed twice, or {@code mode} forbids the loss of
   *     rows
   */
  public Result uploadRows(RowReader reader, Mode mode) throws IOException {
    return uploadRows(reader, mode, null);
  }

  /**
   * Makes the load fail unless the table of {@code reader} is unchanged when the load is planned.
   */
  public void expectVersion(LookupTableReader reader) {
    lastChunk.addExpectedTables(
        LookupTableState.newBuilder()
            .setTableName(reader.getTable().name())
            .setVersionBatch(reader.getTable().version()));
  }

  /** Gives the table's defaults to each added key with which the job has state by then. */
  public void keepUsedDefaults() {
    lastChunk.setKeepsUsedDefaults(true);
  }

  /**
   * Keeps the present row of each key for which the job has state by then, in a period that starts
   * on or after that key's epoch day.
   */
  public void guardKeys(NavigableMap<Long, Long> minimumsByKey) {
    if (minimumsByKey.size() > MAX_GUARD_COUNT) {
      throw new MalformedDataException(
          "the file deletes, or has a date that has begun for, %d subscribers; at most %d can be checked against concurrent usage, so load it in parts, or use --retroactive"
              .formatted(minimumsByKey.size(), MAX_GUARD_COUNT));
    }
    lastChunk.addAllGuardedKeys(minimumsByKey.keySet()).addAllGuardMinimums(minimumsByKey.values());
  }

  /**
   * Extends {@link #keepUsedDefaults} and {@link #guardKeys} to keys that leave the state. On
   * return, the ledger shows all that left earlier.
   */
  public void trackEvictedKeys() {
    long batch =
        submitRows(
            new Columns(table.getSchema(), 0),
            LookupChunk.newBuilder().setTracksEvictedKeys(true).build());
    try {
      client.waitUntilVisible(batch);
    } catch (ClusterException timeout) {
      throw new ClusterException(
          "nothing was changed, because the load must be checked against the totals up to batch %d, which is not visible yet; see 'tally cluster status', or raise --timeout"
              .formatted(batch));
    }
  }

  /** Makes {@link #renewLoadIfDue} renew {@code load} too, which waits for this one. */
  public void setDependentLoad(LookupTableUpload load) {
    dependentLoad = load;
  }

  /** Sends an empty chunk if the leader would otherwise take a started load for idle. */
  public void renewLoadIfDue() {
    if (chunkCount > 0 && monotonicNanos.getAsLong() - lastChunkNanos >= RENEWAL_INTERVAL_NANOS) {
      submitRows(new Columns(table.getSchema(), 0), LookupChunk.getDefaultInstance());
    }
    if (dependentLoad != null) {
      dependentLoad.renewLoadIfDue();
    }
  }

  /** Returns the index among the loaded rows of each key of {@code tableRows}, or -1. */
  public int[] findLoadedKeys(Columns tableRows) {
    return keys.findKeys(tableRows);
  }

  public Result uploadRows(RowReader reader, Mode mode, @Nullable ChangeCheck check)
      throws IOException {
    try {
      long rowCount = prepareLoad(reader, mode, check);
      return new Result(table.name(), rowCount, finishLoad());
    } catch (IOException | RuntimeException failure) {
      abortLoad(failure);
      throw failure;
    }
  }

  /**
   * Checks all rows and sends all but the last chunk, and returns the row count. The caller must
   * finish or abort the load.
   */
  public long prepareLoad(RowReader reader, Mode mode, @Nullable ChangeCheck check)
      throws IOException {
    long rowCount = stageRows(reader);
    checkPresentRows(rowCount, mode, check);
    lastChunk.setMerge(mode == Mode.MERGE);
    addToContentHash(
        Boolean.hashCode(lastChunk.getMerge()),
        Boolean.hashCode(lastChunk.getKeepsUsedDefaults()),
        lastChunk.getGuardedKeysCount());
    lastChunk.setContentHash(contentHash);
    return rowCount;
  }

  /** Returns the batch in which the prepared load takes effect. */
  public long finishLoad() {
    long batch = submitChunk(lastChunk.build());
    chunkCount = 0;
    return batch;
  }

  /** Makes this prepared load and {@code other} take effect in one batch. Needs feature level 5. */
  public long finishJointLoad(LookupTableUpload other) {
    // The guards of both loads can take most of the command's payload.
    submitChunk(LookupChunk.getDefaultInstance());
    other.submitChunk(LookupChunk.getDefaultInstance());
    lastChunk.setJointChunk(other.createChunk(other.rows, other.lastChunk.build()));
    long batch = finishLoad();
    other.chunkCount = 0;
    return batch;
  }

  /** Drops the chunks that were sent before {@code failure}. */
  public void abortLoad(Exception failure) {
    if (chunkCount > 0) {
      chunkCount = 0;
      try {
        client.submitCommand(JobCommands.createLoadAbort(table.name(), loadId, jobVersionNumber));
      } catch (ClusterException notAborted) {
        // Another load has dropped the rows, or the leader will.
        failure.addSuppressed(notAborted);
      }
    }
  }

  /** Sends every chunk but the last, which stays in {@link #rows}, and returns the row count. */
  private long stageRows(RowReader reader) throws IOException {
    long rowCount = 0;
    while (true) {
      boolean last = readChunk(reader);
      int repeatedRow = keys.addKeys(rows);
      if (repeatedRow >= 0) {
        throw new MalformedDataException(
            "row %d repeats the key %s; list each key once"
                .formatted(rowCount + repeatedRow + 1, formatKey(rows, repeatedRow)));
      }
      rowCount += rows.getRowCount();
      long[] rowHashes = new long[rows.getRowCount()];
      KeyHash.hashRows(
          rows,
          rows.getSchema().getFieldCount(),
          0,
          rowHashes.length,
          KeyHash.PARTITION_SEED,
          rowHashes);
      addToContentHash(rowHashes);
      if (last) {
        return rowCount;
      }
      submitChunk(LookupChunk.getDefaultInstance());
    }
  }

  private void addToContentHash(long... values) {
    for (long value : values) {
      contentHash = HashCommon.murmurHash3(contentHash) + value;
    }
  }

  /**
   * Sends and clears {@link #rows}, with the fields of {@code options}, and returns their batch.
   */
  private long submitChunk(LookupChunk options) {
    long batch = submitRows(rows, options);
    rows.clear();
    return batch;
  }

  private LookupChunk createChunk(Columns chunkRows, LookupChunk options) {
    return LookupChunks.encodeChunk(table, chunkRows, client.getPartitionCount())
        .mergeFrom(options)
        .setJobVersionNumber(jobVersionNumber)
        .setLoadId(loadId)
        .setChunkIndex(chunkCount)
        .build();
  }

  private long submitRows(Columns chunkRows, LookupChunk options) {
    long batch =
        client.submitCommand(JobCommands.createLookupChunk(createChunk(chunkRows, options)));
    chunkCount++;
    lastChunkNanos = monotonicNanos.getAsLong();
    return batch;
  }

  private void checkPresentRows(long rowCount, Mode mode, @Nullable ChangeCheck check)
      throws IOException {
    LookupTableReader present = client.openTable(table.name());
    if (rowCount == 0
        && (mode == Mode.REPLACE || (mode == Mode.MERGE && present.countRows() == 0))) {
      throw createShrinkError(present.countRows(), "has none");
    }
    if (mode != Mode.REPLACE && check == null) {
      return;
    }
    expectVersion(present);
    present.readRows(
        presentRows -> {
          renewLoadIfDue();
          int[] loadedIndexes = keys.findKeys(presentRows);
          for (int rowIndex = 0; rowIndex < loadedIndexes.length; rowIndex++) {
            if (loadedIndexes[rowIndex] < 0 && mode != Mode.MERGE) {
              if (check != null && check.isRetained(presentRows, rowIndex)) {
                retainRow(presentRows, rowIndex);
              } else if (mode == Mode.REPLACE) {
                throw createShrinkError(
                    present.countRows(), "lacks the key " + formatKey(presentRows, rowIndex));
              } else if (check != null) {
                check.recordDeletion(presentRows, rowIndex);
              }
            } else if (loadedIndexes[rowIndex] >= 0 && check != null) {
              check.checkChange(presentRows, rowIndex, loadedIndexes[rowIndex]);
            }
          }
        });
    if (check != null) {
      guardKeys(check.checkKeys(keys));
    }
  }

  private void retainRow(Columns presentRows, int rowIndex) {
    if ((long) rows.getRowCount() * rows.getSchema().getFieldCount() * Long.BYTES
            + rows.getStringByteCount()
        >= TARGET_CHUNK_BYTES) {
      submitChunk(LookupChunk.getDefaultInstance());
    }
    rows.appendRow(presentRows, rowIndex);
  }

  private MalformedDataException createShrinkError(long presentCount, String problem) {
    return new MalformedDataException(
        "nothing was changed, because lookup table \"%s\" has %d rows and the load %s; use --merge to add or change rows, or --allow-shrink to delete those that it lacks"
            .formatted(table.name(), presentCount, problem));
  }

  private String formatKey(Columns rows, int rowIndex) {
    return IntStream.range(0, table.keyFields().size())
        .mapToObj(
            fieldIndex ->
                table.keyFields().get(fieldIndex).name()
                    + "="
                    + FieldValues.formatCell(rows, fieldIndex, rowIndex))
        .collect(Collectors.joining(", "));
  }

  /** Replaces {@code rows} by the next chunk, and returns whether the input has ended. */
  private boolean readChunk(RowReader reader) throws IOException {
    rows.clear();
    long byteCount = 0;
    while (byteCount < TARGET_CHUNK_BYTES) {
      renewLoadIfDue();
      int firstRow = rows.getRowCount();
      reader.readRows(rows, ROWS_PER_READ);
      if (rows.getRowCount() == firstRow) {
        return true;
      }
      for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
        boolean isString = rows.getSchema().getField(fieldIndex).type() == FieldType.STRING;
        for (int rowIndex = firstRow; rowIndex < rows.getRowCount(); rowIndex++) {
          byteCount += isString ? 2 + rows.getUtf8(fieldIndex, rowIndex).length() : Long.BYTES;
        }
      }
    }
    return false;
  }
}
