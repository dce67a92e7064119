package io.tallystream.protocol;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.PartitionOutputOrBuilder;
import io.tallystream.runtime.Checksums;
import java.util.Arrays;

/**
 * Protects the encoded totals of an output while it waits in a worker's and the ledger's memory.
 * The output hash cannot, because the ledger lacks the values from which it is computed.
 */
public final class OutputChecksums {
  private OutputChecksums() {}

  public static void addChecksums(PartitionOutput.Builder output) {
    if (output.hasRows()) {
      output.setRowsChecksum(computeChecksum(output.getRows().getColumns()));
    }
    output.setStateChecksum(computeStateChecksum(output));
  }

  /** Throws {@link MalformedDataException} if the totals have changed since the reducer. */
  public static void checkOutput(PartitionOutput output) {
    if (output.hasRows()
        && output.hasRowsChecksum()
        && output.getRowsChecksum() != computeChecksum(output.getRows().getColumns())) {
      throw new MalformedDataException("rows do not match rows_checksum");
    }
    if (output.hasStateChecksum() && output.getStateChecksum() != computeStateChecksum(output)) {
      throw new MalformedDataException("final_rows and state_changes do not match state_checksum");
    }
  }

  private static int computeStateChecksum(PartitionOutputOrBuilder output) {
    return computeChecksum(output.getFinalRows().getColumns(), output.getStateChanges());
  }

  private static int computeChecksum(ByteString... parts) {
    return Checksums.computeCrc32c(
        Arrays.stream(parts).map(ByteStrings::toSlice).toArray(ByteSlice[]::new));
  }
}
