package io.tallystream.benchmarks.feed;

import io.tallystream.benchmarks.traffic.RunPlan;
import java.util.List;

/**
 * The output of {@code tally feed}, which is one line of JSON.
 *
 * @param logs one for each of the part's processes
 */
public record FeedPartLog(int version, RunPlan plan, FeedPart part, List<FeedLog> logs) {
  public static final int VERSION = 1;

  public String formatJson() {
    return FeedProcesses.encodeJson(this);
  }
}
