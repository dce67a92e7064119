package io.tallystream.client;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a send of several frames until the job's ranges are known to accept all of its values. A
 * receiver refuses single frames, so it would store the rest of a send that fails.
 */
final class RangeCheckedSends {
  private record HeldSend(List<Frame> frames, FrameListener listener, long createdMillis) {}

  private final BiConsumer<Frame, FrameListener> frameQueue;
  private final List<HeldSend> heldSends = new ArrayList<>(0);
  private boolean welcomed;

  /** The job's fields, if one has a narrower range than the client's. */
  private @Nullable Schema narrowerSchema;

  RangeCheckedSends(BiConsumer<Frame, FrameListener> frameQueue) {
    this.frameQueue = frameQueue;
  }

  /** Returns true if the send needs a new welcome, since an upgrade may have widened a range. */
  boolean addSend(List<Frame> frames, FrameListener listener, long nowMillis) {
    if (frames.size() == 1 || (welcomed && findInvalidValue(frames).isEmpty())) {
      frames.forEach(frame -> frameQueue.accept(frame, listener));
      return false;
    }
    heldSends.add(new HeldSend(frames, listener, nowMillis));
    return welcomed;
  }

  /** Queues or fails each held send. {@code clientSchema} may lack the job's last fields. */
  void handleWelcome(Schema clientSchema, Schema jobSchema) {
    welcomed = true;
    List<Field> jobFields = jobSchema.fields().subList(0, clientSchema.getFieldCount());
    narrowerSchema =
        IntStream.range(0, jobFields.size())
                .anyMatch(index -> isNarrower(jobFields.get(index), clientSchema.getField(index)))
            ? new Schema(jobFields)
            : null;
    for (HeldSend send : takeHeldSends()) {
      findInvalidValue(send.frames())
          .ifPresentOrElse(
              problem ->
                  send.listener().handleFailure(new SendException("nothing was sent: " + problem)),
              () -> send.frames().forEach(frame -> frameQueue.accept(frame, send.listener())));
    }
  }

  void failAll(SendException failure) {
    takeHeldSends().forEach(send -> send.listener().handleFailure(failure));
  }

  ClientStatus addToStatus(ClientStatus status, long nowMillis) {
    if (heldSends.isEmpty()) {
      return status;
    }
    List<Frame> frames = heldSends.stream().flatMap(send -> send.frames().stream()).toList();
    return new ClientStatus(
        status.connected(),
        status.pendingRecordCount() + frames.stream().mapToLong(Frame::recordCount).sum(),
        status.pendingBytes() + TallyClient.estimateMemoryBytes(frames),
        Math.max(status.oldestPendingAgeMillis(), nowMillis - heldSends.get(0).createdMillis()),
        status.acknowledgedRecordCount(),
        status.refusedRecordCount(),
        status.limitedBytesBySite(),
        status.losses(),
        status.lastProblem());
  }

  private List<HeldSend> takeHeldSends() {
    List<HeldSend> sends = List.copyOf(heldSends);
    heldSends.clear();
    return sends;
  }

  private static boolean isNarrower(Field jobField, Field clientField) {
    return jobField.minimum() > clientField.minimum()
        || jobField.maximum() < clientField.maximum()
        || (clientField.optional() && !jobField.optional());
  }

  private Optional<String> findInvalidValue(List<Frame> frames) {
    Schema schema = narrowerSchema;
    if (schema == null) {
      return Optional.empty();
    }
    try {
      return frames.stream()
          .flatMap(
              frame -> {
                Columns records = new RefusedFrame(frame, "").decodeRecords(schema);
                return RecordBatch.findInvalidValue(records, 0, records.getRowCount()).stream();
              })
          .findFirst();
    } catch (MalformedDataException invalid) {
      return Optional.of(String.valueOf(invalid.getMessage()));
    }
  }
}
