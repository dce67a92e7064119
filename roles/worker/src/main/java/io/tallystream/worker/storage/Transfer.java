package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.proto.FetchResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies one interval of blocks, or one checkpoint, from another worker, a page at a time. */
interface Transfer {
  /** Returns a value that is equal for transfers of the same data. */
  Object getKey();

  /** Returns a value that is equal for transfers that must not run at the same time. */
  default Object getExclusionKey() {
    return getKey();
  }

  String getSource();

  /** Returns the request for the next page, or null if nothing is missing. */
  FetchRequest.@Nullable Builder createRequest();

  /**
   * Stores the {@code items} of {@code response}, which answers {@code request}, and runs {@code
   * onSynced} once they are synced.
   *
   * @return false if the page cannot be stored, which fails the transfer
   */
  boolean storePage(
      FetchRequest request, FetchResponse response, List<ByteSlice> items, Runnable onSynced);

  /** Runs once, last, for a transfer that has started. */
  default void finishTransfer() {}

  static long sumLengths(List<ByteSlice> items) {
    return items.stream().mapToLong(ByteSlice::length).sum();
  }
}
