package io.tallystream.client;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.IdRange;
import io.tallystream.protocol.site.LossProbe;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends frames until each is acknowledged.
 *
 * <p>It is a deterministic state machine: call it only on the environment's event loop. Any number
 * of instances may share one environment.
 */
public final class SiteClient {
  private final EventLoop eventLoop;
  private final ClientOptions options;
  private final ReceiverSelector selector;
  private final ReceiverLink link;
  private final PendingFrames frames;
  private final RangeCheckedSends checkedSends = new RangeCheckedSends(this::queueFrame);
  private Runnable workerListListener = () -> {};
  private Runnable welcomeListener = () -> {};
  private boolean otherFieldsFound;
  private @Nullable Schema schema;
  private @Nullable SendException terminalFailure;

  /**
   * Creates a client and starts to connect.
   *
   * @param affinity selects the home receiver, modulo the number of receivers
   */
  public SiteClient(NodeEnvironment environment, ClientOptions options, long affinity) {
    this.options = options;
    eventLoop = environment.getEventLoop();
    schema = options.schema();
    selector = new ReceiverSelector(options.receivers(), affinity, environment.getRandom());
    link = new ReceiverLink(environment, options, selector, new LinkEvents());
    frames = link.getFrames();
  }

  /** Returns whether {@link #sendFrame} accepts a frame. Each outcome frees capacity. */
  public boolean hasCapacity() {
    return frames.getByteCount() < options.maxPendingBytes();
  }

  public int getPendingFrameCount() {
    return frames.getFrameCount();
  }

  /** Returns whether a receiver has accepted the current connection. */
  public boolean isConnected() {
    return link.isConnected();
  }

  /** Returns the configured schema, or else the cluster's once a receiver has announced it. */
  public @Nullable Schema getSchema() {
    return schema;
  }

  /** Returns why the client has stopped for good, or null while it runs. */
  public @Nullable SendException getTerminalFailure() {
    return terminalFailure;
  }

  /** Returns the latest reason for a resend or a reconnect, or the empty string. */
  public String getLastProblem() {
    return link.getLastProblem();
  }

  public ClientStatus getStatus() {
    return checkedSends.addToStatus(
        frames.createStatus(isConnected(), getLastProblem()), eventLoop.getMonotonicMillis());
  }

  /**
   * Queues {@code frame}. The listener is never called from inside this method.
   *
   * @throws IllegalStateException if {@link #hasCapacity} is false
   */
  public void sendFrame(Frame frame, FrameListener listener) {
    if (!hasCapacity()) {
      throw new IllegalStateException(
          "pendingBytes=%d has reached maxPendingBytes=%d"
              .formatted(frames.getByteCount(), options.maxPendingBytes()));
    }
    queueFrame(frame, listener);
  }

  /**
   * Passes to {@code listener} those of the acknowledged {@code ranges} that the cluster has lost,
   * once all others are published, and archived if it has an archive. The list must not change.
   */
  public void findMissingIds(List<IdRange> ranges, Consumer<List<IdRange>> listener) {
    link.getQueries().addQuery(ranges, listener);
  }

  /** Disconnects, and reports a failure for each pending frame. */
  public void close() {
    stopClient(new SendException("the client was closed"));
  }

  /** Like {@link #sendFrame}, for a caller that bounds the pending frames itself. */
  void queueFrame(Frame frame, FrameListener listener) {
    SendException failure = terminalFailure;
    if (failure != null) {
      eventLoop.execute(() -> listener.handleFailure(failure));
      return;
    }
    frames.addFrame(frame, listener);
    link.transmitFrames();
  }

  /** Like {@link #queueFrame}. No frame is sent if any has a value outside the job's ranges. */
  void queueSend(List<Frame> sendFrames, FrameListener listener) {
    if (terminalFailure != null) {
      sendFrames.forEach(frame -> queueFrame(frame, listener));
    } else if (checkedSends.addSend(sendFrames, listener, eventLoop.getMonotonicMillis())) {
      link.requestWelcome();
    }
  }

  /**
   * Adds workers that {@code clusterId} announced earlier, and runs {@code listener} at each
   * announcement.
   */
  void trackReceivers(List<Endpoint> announcedWorkers, String clusterId, Runnable listener) {
    selector.restoreAnnounced(announcedWorkers);
    link.restoreClusterId(clusterId);
    workerListListener = listener;
  }

  void setLimitListener(LimitedSites.Listener listener) {
    frames.setLimitListener(listener);
  }

  void setWelcomeListener(Runnable listener) {
    welcomeListener = listener;
  }

  List<Endpoint> getConfiguredReceivers() {
    return options.receivers();
  }

  /** Returns whether the client has stopped because the job has other fields. */
  boolean hasOtherFields() {
    return otherFieldsFound;
  }

  boolean usesTls() {
    return options.credential() != null;
  }

  List<Endpoint> getAnnouncedReceivers() {
    return selector.getAnnounced();
  }

  /** Calls {@code listener} if the receiver knows a loss marker. */
  void findLossMarker(LongConsumer listener) {
    link.getQueries()
        .addMarkerQuery(ranges -> LossProbe.findLossMarker(ranges).ifPresent(listener));
  }

  long getConnectionChangeCount() {
    return link.getConnectionChangeCount();
  }

  String getLearnedClusterId() {
    return link.getLearnedClusterId();
  }

  void reconnect() {
    link.reconnect();
  }

  static List<String> describeLayout(Schema fields) {
    return fields.fields().stream().map(field -> field.name() + " " + field.type()).toList();
  }

  /** Returns whether {@code fields} are those of {@code jobSchema}, or lack only added ones. */
  private static boolean isVersionOf(Schema fields, Schema jobSchema) {
    int fieldCount = fields.getFieldCount();
    return fieldCount >= jobSchema.getInitialFields().getFieldCount()
        && fieldCount <= jobSchema.getFieldCount()
        && describeLayout(fields).equals(describeLayout(jobSchema).subList(0, fieldCount));
  }

  private void stopClient(SendException failure) {
    if (terminalFailure == null) {
      terminalFailure = failure;
      link.close();
      frames.failAll(failure);
      checkedSends.failAll(failure);
    }
  }

  private final class LinkEvents implements ReceiverLink.Listener {
    @Override
    public void handleSchema(Schema jobSchema) {
      if (schema == null) {
        schema =
            new Schema(jobSchema.fields().stream().map(field -> field.withAdded(false)).toList());
      } else if (!isVersionOf(schema, jobSchema)) {
        otherFieldsFound = true;
        stopClient(
            new SendException(
                "the job's fields=%s differ from the client's fields=%s"
                    .formatted(describeLayout(jobSchema), describeLayout(schema))));
      }
      if (terminalFailure == null) {
        checkedSends.handleWelcome(schema, jobSchema);
      }
      welcomeListener.run();
    }

    @Override
    public List<String> listLaterFields(Schema jobSchema) {
      int fieldCount = jobSchema.getFieldCount();
      if (schema == null
          || schema.getFieldCount() <= fieldCount
          || !describeLayout(schema).subList(0, fieldCount).equals(describeLayout(jobSchema))) {
        return List.of();
      }
      List<Field> laterFields = schema.fields().subList(fieldCount, schema.getFieldCount());
      return laterFields.stream().allMatch(Field::optional)
          ? laterFields.stream().map(Field::name).toList()
          : List.of();
    }

    @Override
    public void handleWorkerList() {
      workerListListener.run();
    }

    @Override
    public void handleConnectionRefusal(SendException failure) {
      stopClient(failure);
    }
  }
}
