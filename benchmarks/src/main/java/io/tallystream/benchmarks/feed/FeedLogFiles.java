package io.tallystream.benchmarks.feed;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tallystream.benchmarks.traffic.RunPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The logs of a feed that runs on other machines, read as their files become complete. */
public final class FeedLogFiles implements FeedOutput {
  private final RunPlan plan;
  private final int partCount;
  private final List<Path> pendingFiles;
  private final BooleanSupplier timedOut;
  private final Map<Integer, FeedPartLog> logsByPart = new TreeMap<>();

  /**
   * Expects one of {@code files} from each part of {@code plan}.
   *
   * @param timedOut tells when a missing file becomes an error
   */
  public FeedLogFiles(RunPlan plan, List<Path> files, BooleanSupplier timedOut) {
    this.plan = plan;
    this.timedOut = timedOut;
    partCount = files.size();
    pendingFiles = new ArrayList<>(files);
  }

  @Override
  public boolean isFinished() throws IOException {
    for (Path file : List.copyOf(pendingFiles)) {
      String text = Files.exists(file) ? Files.readString(file) : "";
      // A file that is still being copied lacks its line terminator.
      if (text.endsWith("\n")) {
        addLog(file, text);
        pendingFiles.remove(file);
      }
    }
    if (!pendingFiles.isEmpty() && timedOut.getAsBoolean()) {
      throw new IOException("timed out waiting for the feed logs " + pendingFiles);
    }
    return pendingFiles.isEmpty();
  }

  @Override
  public List<FeedLog> listLogs() {
    return logsByPart.values().stream().flatMap(partLog -> partLog.logs().stream()).toList();
  }

  @Override
  public OptionalLong findScheduledRecords() {
    return OptionalLong.empty();
  }

  @Override
  public OptionalLong findAcknowledgedRecords() {
    return OptionalLong.empty();
  }

  private void addLog(Path file, String text) throws IOException {
    FeedPartLog partLog;
    try {
      partLog = FeedProcesses.MAPPER.readValue(text, FeedPartLog.class);
    } catch (JsonProcessingException invalid) {
      throw new IOException(file + " is not a feed log: " + invalid.getOriginalMessage(), invalid);
    }
    if (partLog.version() != FeedPartLog.VERSION) {
      throw new IOException(
          "%s has version=%d, expected %d".formatted(file, partLog.version(), FeedPartLog.VERSION));
    }
    if (!plan.equals(partLog.plan())) {
      throw new IOException(file + " was written for another workload or start time");
    }
    if (partLog.part().count() != partCount) {
      throw new IOException(
          "%s has parts=%d, but %d feed logs were given"
              .formatted(file, partLog.part().count(), partCount));
    }
    if (logsByPart.putIfAbsent(partLog.part().index(), partLog) != null) {
      throw new IOException("%s repeats part=%d".formatted(file, partLog.part().index()));
    }
  }
}
