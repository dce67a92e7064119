package io.tallystream.cli.audit;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.process.Json;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The position of a change feed, in one history. A restore uses batch numbers again, so the cursor
 * also has the plan time of a batch that is no earlier than any that was read.
 */
final class FeedCursor {
  /** The content of the file. */
  record Position(
      String clusterId, long nextBatch, long anchorBatch, String anchorTime, String outputName) {}

  private final LedgerConnection ledger;
  private final String outputName;
  private final @Nullable Path file;
  private long nextBatch;
  private long anchorBatch;

  /** Empty for batch 0, and for a file that has only {@code next_batch}. */
  private String anchorTime = "";

  /** Starts at the position in {@code file} if that exists, and otherwise at {@code firstBatch}. */
  FeedCursor(LedgerConnection ledger, String outputName, @Nullable Path file, long firstBatch)
      throws IOException {
    this.ledger = ledger;
    this.outputName = outputName;
    this.file = file;
    nextBatch = firstBatch;
    if (file != null && Files.exists(file)) {
      readFile(file);
    }
  }

  long getNextBatch() {
    return nextBatch;
  }

  /**
   * Throws if a batch that was read has been abandoned, and allows reads up to {@code
   * visibleBatch}.
   */
  void checkHistory(long visibleBatch) throws IOException, InterruptedException {
    // The new anchor is read first, so that the check of the old one covers it.
    String visibleTime = visibleBatch > anchorBatch ? readPlanTime(visibleBatch) : "";
    if (visibleBatch < anchorBatch
        || (!anchorTime.isEmpty() && !anchorTime.equals(readPlanTime(anchorBatch)))) {
      throw new ClusterException(
          "batch=%d is no longer in the ledger's history, because the cluster was restored; start again with an export and a new cursor"
              .formatted(anchorBatch));
    }
    if (!visibleTime.isEmpty()) {
      anchorBatch = visibleBatch;
      anchorTime = visibleTime;
      saveNextBatch(nextBatch);
    }
  }

  void saveNextBatch(long batch) throws IOException {
    nextBatch = batch;
    if (file != null) {
      OwnerOnlyFiles.writeText(
          file,
          Json.formatJson(
                  new Position(getClusterId(), nextBatch, anchorBatch, anchorTime, outputName))
              + "\n");
    }
  }

  private String getClusterId() {
    return ledger.getConfig().spec().clusterId();
  }

  private String readPlanTime(long batch) throws InterruptedException {
    return Instant.ofEpochMilli(
            ledger.readTable("/v1/batches/" + batch + "/cut-time").getLong("cut_time", 0))
        .toString();
  }

  private void readFile(Path path) throws IOException {
    String problem = "%s is not a cursor of cluster %s".formatted(path, getClusterId());
    try {
      JsonNode position = Json.parseJson(Files.readString(path));
      nextBatch = position.path("next_batch").asLong();
      if (!position.path("cluster_id").asText().equals(getClusterId()) || nextBatch < 1) {
        throw new MalformedDataException(problem);
      }
      String storedName = position.path("output_name").asText();
      if (!storedName.equals(outputName)) {
        throw new MalformedDataException(
            "%s is a cursor of output_name=\"%s\", not of \"%s\""
                .formatted(path, storedName, outputName));
      }
      anchorBatch = position.path("anchor_batch").asLong(nextBatch - 1);
      anchorTime = position.path("anchor_time").asText();
    } catch (JsonProcessingException invalid) {
      throw new MalformedDataException(problem, invalid);
    }
  }
}
