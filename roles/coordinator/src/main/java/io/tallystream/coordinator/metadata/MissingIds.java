package io.tallystream.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.tallystream.coordinator.metadata.timelines.CorrectedIds;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.HoldStage;
import java.util.List;
import java.util.stream.IntStream;

/** The ids of the hold's reached stages that must be resent, because the workers lacked them. */
public final class MissingIds {
  private final Metadata metadata;
  private final List<ByteString> runLists;
  private final CorrectedIds ids;

  public MissingIds(Metadata metadata) {
    this.metadata = metadata;
    runLists =
        new HoldView(metadata)
            .listReachedStages().stream()
                .map(HoldStage::getMissingRuns)
                .filter(runs -> !runs.isEmpty())
                .toList();
    ids = new CorrectedIds(runLists);
  }

  /** Returns whether ids are missing, and every new id of a block is among them. */
  public boolean coversBlock(ByteString encodedBlockRuns) {
    if (runLists.isEmpty()) {
      return false;
    }
    RunList runs = new RunList();
    runs.readBlockRuns(encodedBlockRuns);
    return IntStream.range(0, runs.getRunCount()).allMatch(run -> coversRun(runs, run));
  }

  /** Returns the runs that have an unaccepted id, or no bytes if there are none. */
  static ByteString removeAcceptedRuns(ByteString encodedRuns, Metadata metadata) {
    RunList runs = RunList.decodeRuns(encodedRuns);
    RunList remaining = new RunList();
    for (int run = 0; run < runs.getRunCount(); run++) {
      if (!isAccepted(metadata, runs, run, 0, runs.getCount(run))) {
        remaining.addRun(
            runs.getSiteId(run),
            runs.getStreamId(run),
            runs.getFirstSequence(run),
            runs.getCount(run),
            0);
      }
    }
    return remaining.getRunCount() == 0 ? ByteString.EMPTY : remaining.encodeRuns();
  }

  private boolean coversRun(RunList runs, int run) {
    long offset = 0;
    for (IntervalSet.Interval missing :
        ids.listOffsets(
            runs.getSiteId(run),
            runs.getStreamId(run),
            runs.getFirstSequence(run),
            runs.getCount(run))) {
      if (!isAccepted(metadata, runs, run, offset, missing.start())) {
        return false;
      }
      offset = missing.end();
    }
    return isAccepted(metadata, runs, run, offset, runs.getCount(run));
  }

  private static boolean isAccepted(
      Metadata metadata, RunList runs, int run, long startOffset, long endOffset) {
    long count = endOffset - startOffset;
    return count == 0
        || metadata.countAcceptedIds(
                runs.getSiteId(run),
                runs.getStreamId(run),
                runs.getFirstSequence(run) + startOffset,
                count)
            == count;
  }
}
