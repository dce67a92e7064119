package io.tallystream.protocol;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fragment;
import org.jspecify.annotations.Nullable;

/** Restores envelopes from the fragments that arrive on one connection. */
final class FragmentAssembler {
  private ByteString receivedBytes = ByteString.EMPTY;

  /** Returns the envelope that {@code fragment} completes, or null if more fragments follow. */
  @Nullable Envelope addFragment(Fragment fragment) {
    long byteCount = (long) receivedBytes.size() + fragment.getData().size();
    if (byteCount > Messenger.MAX_ENVELOPE_BYTES) {
      throw new MalformedDataException(
          "fragments of %d bytes must total at most %d"
              .formatted(byteCount, Messenger.MAX_ENVELOPE_BYTES));
    }
    receivedBytes = receivedBytes.concat(fragment.getData());
    if (!fragment.getLast()) {
      return null;
    }
    ByteString encoded = receivedBytes;
    receivedBytes = ByteString.EMPTY;
    return ByteStrings.parseMessage(Envelope.parser(), ByteStrings.toSlice(encoded));
  }
}
