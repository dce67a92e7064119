package io.tallystream.cli;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.job.JobClient;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.engine.SealedKeys;
import io.tallystream.protocol.sources.EvictedKeyDecision;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tally job seal-keys}. */
@Command(
    name = "seal-keys",
    description =
        "Reject all later records of the keys that an earlier release evicted, so that none replaces a total. This cannot be undone, and does not suit a job that reuses restarted keys.",
    footer = "  tally job seal-keys --directory my-cluster")
final class SealKeysCommand implements Callable<Integer> {
  /** The output of {@code --json}. */
  record Result(long ledgerKeyCount, long batch) {}

  @Mixin private JobClientOptions options;

  @Option(
      names = "--allow-restarts",
      description =
          "Seal nothing, and resume billing: a later record may replace the total of such a key.")
  private boolean allowsRestarts;

  @Override
  public Integer call() throws IOException {
    if (allowsRestarts) {
      logDecision(EvictedKeyDecision.RESTARTS_ALLOWED);
      options.printResult(Map.of(), "No key was sealed, and billing continues.");
      return ExitCode.SUCCESS;
    }
    KeyUpload upload = new KeyUpload(options.getConfig(), options.createClient());
    // The batches that the earlier release left unpublished can evict further keys.
    upload.publishKeys();
    options.createTotalsReader().readTotals(upload::addRows);
    Result result = upload.publishKeys();
    logDecision(EvictedKeyDecision.SEALED);
    options.printResult(
        result,
        "Those of the ledger's %d keys that the workers lack are sealed as of batch %d."
            .formatted(result.ledgerKeyCount(), result.batch()));
    return ExitCode.SUCCESS;
  }

  private void logDecision(EvictedKeyDecision decision) {
    options.createSourceStore().compareAndSet(decision.createUpdate());
  }

  private static final class KeyUpload {
    private static final int MAX_COMMAND_BYTES = 1 << 20;

    private final JobClient client;
    private final JobSchemas schemas;
    private final int partitionCount;
    private final long versionNumber;
    private final Columns keys;
    private long keyCount;

    KeyUpload(ClusterConfig config, JobClient client) {
      this.client = client;
      schemas = JobLoader.loadJob(config.job()).getSchemas();
      partitionCount = config.spec().partitionCount();
      versionNumber = client.getStatus().version();
      keys = new Columns(schemas.getKeySchema(), 0);
    }

    void addRows(Columns totals) {
      for (int row = 0; row < totals.getRowCount(); row++) {
        int keyRow = keys.addRows(1);
        for (int field = 0; field < schemas.keyFieldCount(); field++) {
          keys.copyCell(field, keyRow, totals, field, row);
        }
        long byteCount =
            (long) Long.BYTES * schemas.keyFieldCount() * keys.getRowCount()
                + keys.getStringByteCount();
        if (byteCount >= MAX_COMMAND_BYTES || keys.getRowCount() == SealedKeys.MAX_KEY_COUNT) {
          submitKeys();
        }
      }
    }

    Result publishKeys() {
      long batch = submitKeys();
      client.waitUntilVisible(batch);
      return new Result(keyCount, batch);
    }

    private long submitKeys() {
      long batch =
          client.submitCommand(
              SealedKeys.createCommand(
                  UUID.randomUUID().toString(), versionNumber, schemas, keys, partitionCount));
      keyCount += keys.getRowCount();
      keys.clear();
      return batch;
    }
  }
}
