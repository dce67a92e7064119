package io.tallystream.coordinator.leader.context;

import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.TimelineBranch;
import io.tallystream.protocol.proto.TimelineLink;
import java.util.random.RandomGenerator;

/**
 * Links each entry of one leader to the one before it. Entries commit in the order of the calls.
 */
public final class BranchWriter {
  private final TimelineLink.Builder nextLink = TimelineLink.newBuilder();

  /** {@code parent} is the last branch after every entry of the earlier leaders. */
  public BranchWriter(TimelineBranch parent, RandomGenerator random) {
    while (nextLink.getBranchId() == 0) {
      nextLink.setBranchId(random.nextInt());
    }
    nextLink.setPreviousBranchId(parent.getId()).setPreviousEntryCount(parent.getEntryCount());
  }

  public MetadataEntry.Builder linkEntry(MetadataEntry.Builder entry) {
    TimelineLink link = nextLink.build();
    boolean first = link.getPreviousBranchId() != link.getBranchId();
    nextLink
        .setPreviousBranchId(link.getBranchId())
        .setPreviousEntryCount(first ? 1 : link.getPreviousEntryCount() + 1);
    return entry.setLink(link);
  }
}
