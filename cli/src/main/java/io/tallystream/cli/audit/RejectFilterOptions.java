package io.tallystream.cli.audit;

import io.tallystream.protocol.proto.RejectFilter;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select rejects. */
final class RejectFilterOptions {
  @Option(names = "--site", paramLabel = "SITE", description = "Only this site_id.")
  private @Nullable Long siteId;

  @Option(names = "--stream", paramLabel = "STREAM", description = "Only this rejected_stream_id.")
  private @Nullable Long streamId;

  @Option(names = "--sequence", paramLabel = "N", description = "Only this rejected_sequence.")
  private @Nullable Long sequence;

  @Option(
      names = "--reason",
      paramLabel = "REASON",
      description = "Only this reason, whatever details follow it.")
  private @Nullable String reason;

  @Option(names = "--from-batch", paramLabel = "N", description = "Default: the first batch.")
  private long fromBatch;

  @Option(names = "--to-batch", paramLabel = "N", description = "Default: the visible batch.")
  private long toBatch = Long.MAX_VALUE;

  RejectFilter createFilter() {
    RejectFilter.Builder filter =
        RejectFilter.newBuilder().setFirstBatch(fromBatch).setLastBatch(toBatch);
    if (siteId != null) {
      filter.setSiteId(siteId);
    }
    if (streamId != null) {
      filter.setStreamId(streamId);
    }
    if (sequence != null) {
      filter.setSequence(sequence);
    }
    if (reason != null) {
      filter.setReason(reason);
    }
    return filter.build();
  }

  /** Returns the path and query that list the open rejects that these options select. */
  String formatPath() {
    return "/v1/rejects?from_batch="
        + fromBatch
        + "&to_batch="
        + toBatch
        + formatParameter("site_id", siteId)
        + formatParameter("stream_id", streamId)
        + formatParameter("sequence", sequence)
        + formatParameter("reason", reason);
  }

  private static String formatParameter(String name, @Nullable Object value) {
    return value == null
        ? ""
        : "&" + name + "=" + URLEncoder.encode(value.toString(), StandardCharsets.UTF_8);
  }
}
