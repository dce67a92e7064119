package io.tallystream.protocol;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.RejectFilter;
import java.util.List;

/**
 * Selects rejects, and dismisses them. A dismissal is a command of a batch, so it is as durable as
 * the batch's plan, and every rebuilt ledger applies it again.
 */
public final class RejectFilters {
  /** The type of a command whose payload is a {@link RejectFilter}. */
  public static final String DISMISSAL = "dismiss_rejects";

  private RejectFilters() {}

  public static ControlCommand createDismissal(String commandId, RejectFilter filter) {
    return ControlCommand.newBuilder()
        .setId(commandId)
        .setType(DISMISSAL)
        .setPayload(filter.toByteString())
        .build();
  }

  public static RejectFilter parseDismissal(ControlCommand command) {
    return ByteStrings.parseMessage(
        RejectFilter.parser(), ByteStrings.toSlice(command.getPayload()));
  }

  /** Returns the dismissals of a batch, none of which covers that batch or a later one. */
  public static List<RejectFilter> listDismissals(BatchHeader header) {
    return header.getCommandsList().stream()
        .filter(command -> command.getType().equals(DISMISSAL))
        .map(RejectFilters::parseDismissal)
        .map(
            filter ->
                filter.toBuilder()
                    .setLastBatch(Math.min(filter.getLastBatch(), header.getBatch() - 1))
                    .build())
        .toList();
  }

  public static boolean coversBatch(RejectFilter filter, long batch) {
    return filter.getFirstBatch() <= batch && batch <= filter.getLastBatch();
  }

  /** Returns whether a row of the reject output matches {@code filter}, its batch aside. */
  public static boolean matchesRow(RejectFilter filter, Columns rejects, int row) {
    return matchesId(
            filter, rejects.getLong(0, row), rejects.getLong(1, row), rejects.getLong(2, row))
        && (!filter.hasReason() || matchesReason(filter, CorrectionIds.getReason(rejects, row)));
  }

  public static boolean matchesId(RejectFilter filter, long siteId, long streamId, long sequence) {
    return (!filter.hasSiteId() || filter.getSiteId() == siteId)
        && (!filter.hasStreamId() || filter.getStreamId() == streamId)
        && (!filter.hasSequence() || filter.getSequence() == sequence);
  }

  public static boolean matchesReason(RejectFilter filter, String reason) {
    if (!filter.hasReason()) {
      return true;
    }
    int length = filter.getReason().length();
    return reason.startsWith(filter.getReason())
        && (reason.length() == length || ": ".indexOf(reason.charAt(length)) >= 0);
  }
}
