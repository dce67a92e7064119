package io.tallystream.coordinator.leader.context;

import io.tallystream.protocol.proto.HistoryBranch;
import io.tallystream.protocol.proto.HistoryLink;
import io.tallystream.protocol.proto.MetadataEntry;
import java.util.random.RandomGenerator;

/**
 * Links each entry of one leader to the one before it. Entries commit in the order of the calls.
 */
public final class BranchWriter {
  private final HistoryLink.Builder nextLink = HistoryLink.newBuilder();

  /** {@code parent} is the last branch after every entry of the earlier leaders. */
  public BranchWriter(HistoryBranch parent, RandomGenerator random) {
    while (nextLink.getBranchId() == 0) {
      nextLink.setBranchId(random.nextInt());
    }
    nextLink.setPreviousBranchId(parent.getId()).setPreviousEntryCount(parent.getEntryCount());
  }

  public MetadataEntry.Builder linkEntry(MetadataEntry.Builder entry) {
    HistoryLink link = nextLink.build();
    boolean first = link.getPreviousBranchId() != link.getBranchId();
    nextLink
        .setPreviousBranchId(link.getBranchId())
        .setPreviousEntryCount(first ? 1 : link.getPreviousEntryCount() + 1);
    return entry.setLink(link);
  }
}
