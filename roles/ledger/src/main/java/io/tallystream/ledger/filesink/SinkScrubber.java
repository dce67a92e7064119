package io.tallystream.ledger.filesink;

import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.store.DataLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Rereads a sink's totals from the device when an operator asks for it. */
final class SinkScrubber {
  private final SinkSpec spec;
  private final SinkFiles files;
  private final Deque<Integer> duePartitions = new ArrayDeque<>();
  private long passId;
  private volatile long requestedId;
  private volatile long finishedId;

  SinkScrubber(SinkSpec spec, SinkFiles files) {
    this.spec = spec;
    this.files = files;
  }

  void requestScrub(long scrubId) {
    if (scrubId != 0) {
      requestedId = scrubId;
    }
  }

  boolean isFinished() {
    return finishedId == requestedId;
  }

  /** Returns whether one was due. Call it on the thread that deletes the sink's files. */
  boolean verifyNextPartition() throws IOException {
    if (passId != requestedId) {
      passId = requestedId;
      duePartitions.clear();
      duePartitions.addAll(spec.listPartitions());
    }
    Integer partition = duePartitions.poll();
    if (partition == null) {
      finishedId = passId;
      return false;
    }
    PartitionIndex.Version version;
    synchronized (files.index) {
      version = files.index.getPartition(partition).getVersion(Long.MAX_VALUE);
    }
    files.verifyVersion(version, DataLog::verifyRecords);
    return true;
  }
}
