package io.tallystream.cluster.admin.job;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.LookupTable;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.NodeHttpClient;
import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.admin.ResponseBody;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.command.CommandValidator;
import io.tallystream.cluster.job.command.JobStatus;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.LookupTablePage;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Reads one version of a lookup table from the workers that compute its partitions. */
public final class LookupTableReader {
  /** Receives a table's rows, in no particular order. */
  public interface RowConsumer {
    void acceptRows(Columns rows) throws IOException;
  }

  private static final int READ_TIMEOUT_MILLIS = 5_000;

  /** Where a partition was last seen with this version of the table. */
  private record Location(NodeSpec worker, int rowCount) {}

  private final JobClient client;
  private final ClusterConfig config;
  private final Duration timeout;
  private final NodeHttpClient httpClient;
  private final JobStatus.Table table;
  private final Map<Integer, Location> locations = new TreeMap<>();

  LookupTableReader(JobClient client, ClusterConfig config, Duration timeout, String tableName) {
    this.client = client;
    this.config = config;
    this.timeout = timeout;
    httpClient = new NodeHttpClient(config, Principal.Kind.ADMIN);
    table = findTable(client.getStatus(), tableName);
  }

  public JobStatus.Table getTable() {
    return table;
  }

  public long countRows() {
    if (table.version() == 0) {
      return 0;
    }
    waitForWorkers(this::locatePartitions);
    return locations.values().stream().mapToLong(Location::rowCount).sum();
  }

  /**
   * Passes on every row and returns their number; it throws at the end if the table was loaded
   * meanwhile.
   */
  public long readRows(RowConsumer consumer) throws IOException {
    long rowCount = countRows();
    Columns rows = new Columns(table.toDefinition().getSchema(), 0);
    for (int partition : List.copyOf(locations.keySet())) {
      if (Objects.requireNonNull(locations.get(partition)).rowCount() > 0) {
        for (EncodedRows chunk : fetchPartition(partition).getRowsList()) {
          rows.clear();
          RowCodec.appendRows(chunk, rows);
          consumer.acceptRows(rows);
        }
      }
    }
    if (findTable(client.getStatus(), table.name()).version() != table.version()) {
      throw new ClusterException(
          "lookup table \"%s\" was loaded while it was read; run the command again"
              .formatted(table.name()));
    }
    return rowCount;
  }

  private LookupTablePage.Partition fetchPartition(int partition) {
    List<LookupTablePage.Partition> found = new ArrayList<>();
    waitForWorkers(
        () -> {
          found.addAll(
              fetchPage(
                  Objects.requireNonNull(locations.get(partition)).worker(),
                  "&partition=" + partition));
          if (found.isEmpty()) {
            locatePartitions();
          }
          return !found.isEmpty();
        });
    return found.get(0);
  }

  /** Asks every worker, and returns whether all partitions have been seen. */
  private boolean locatePartitions() {
    for (NodeSpec worker : config.spec().getNodes(Role.WORKER)) {
      fetchPage(worker, "")
          .forEach(
              part -> locations.put(part.getPartition(), new Location(worker, part.getRowCount())));
    }
    return locations.size() == config.spec().partitionCount();
  }

  /**
   * Returns the partitions that have reached the table's version; none if the worker is
   * unavailable.
   */
  private List<LookupTablePage.Partition> fetchPage(NodeSpec worker, String query) {
    try {
      HttpURLConnection connection =
          httpClient.openRequest(
              worker,
              JobCommands.LOOKUP_TABLE_PATH
                  + "?name="
                  + URLEncoder.encode(table.name(), StandardCharsets.UTF_8)
                  + query);
      connection.setReadTimeout(READ_TIMEOUT_MILLIS);
      try (InputStream input = ResponseBody.openBody(connection)) {
        return LookupTablePage.parseFrom(input).getPartitionsList().stream()
            .filter(part -> part.getBatch() >= table.version())
            .toList();
      }
    } catch (IOException unavailable) {
      return List.of();
    }
  }

  private void waitForWorkers(BooleanSupplier condition) {
    if (!Polling.waitUntil(timeout, condition)) {
      throw new ClusterException(
          "the workers did not serve every partition of lookup table \"%s\" as of batch %d within %d s; see 'tally cluster status'"
              .formatted(table.name(), table.version(), timeout.toSeconds()));
    }
  }

  private static JobStatus.Table findTable(JobStatus status, String name) {
    List<JobStatus.Table> tables =
        Stream.concat(status.lookupTables().stream(), status.unjoinedTables().stream()).toList();
    List<LookupTable> definitions = tables.stream().map(JobStatus.Table::toDefinition).toList();
    return tables.get(definitions.indexOf(CommandValidator.findTable(definitions, name)));
  }
}
