package io.tallystream.worker.execution;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RelayAssignment;
import io.tallystream.protocol.proto.RelayMessage;
import io.tallystream.protocol.proto.Routes;
import io.tallystream.protocol.proto.ShuffleMessage;
import io.tallystream.protocol.transport.MessengerSettings;
import io.tallystream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries the shuffle for one row of the √N × √N grid, which turns N² messages per batch into 3N.
 * As a source it collects the output of the row's mappers and sends one message to each row. As a
 * destination it collects those messages and sends one shuffle message to each worker of the row.
 * It stores nothing: what a failed relay held is mapped again.
 */
final class Relay {
  /** How long the shuffle messages that have arrived at a source wait for the rest. */
  private static final long SOURCE_TIMEOUT_MILLIS = Timeouts.FAILURE_MILLIS - Timeouts.POLL_MILLIS;

  /** Longer, so that what a source sends at its timeout does not wait a second time. */
  private static final long DESTINATION_TIMEOUT_MILLIS = Timeouts.FAILURE_MILLIS;

  /** How long the count of a launch's forwarded ranges is kept for ranges that come late. */
  private static final long EXPIRY_MILLIS = Timeouts.LOSS_MILLIS;

  private record Key(long epoch, long launchNumber, boolean source) {}

  private static final class Group {
    final List<RelayMessage> messages = new ArrayList<>();
    long byteCount;
    int receivedRangeCount;
    EventLoop.Timer timer = () -> {};
  }

  private final ExecutorContext context;
  private final ShuffleCredits credits;
  private final EventLoop eventLoop;
  private final Map<Key, Group> groups = new HashMap<>();

  /** A larger group is forwarded in parts, which bounds its memory. */
  private final long maxGroupBytes;

  Relay(ExecutorContext context, ShuffleCredits credits) {
    this.credits = credits;
    this.context = context;
    eventLoop = context.environment().getEventLoop();
    maxGroupBytes = context.cluster().getSetting(MessengerSettings.MAX_QUEUED_BYTES) / 2;
  }

  void addMessage(String sender, RelayMessage message) {
    if (message.getPartsCount() == 0) {
      return;
    }
    RelayAssignment assignment = message.getAssignment();
    boolean source = !message.getParts(0).getRelay().isEmpty();
    Key key = new Key(message.getEpoch(), assignment.getLaunchNumber(), source);
    Group group = groups.computeIfAbsent(key, absentKey -> new Group());
    group.messages.add(message);
    group.byteCount += message.getSerializedSize();
    group.receivedRangeCount += message.getRangeCount();
    if (group.receivedRangeCount
        >= (source ? assignment.getRowRangeCount() : assignment.getLaunchRangeCount())) {
      group.timer.cancel();
      groups.remove(key);
      forwardMessages(key, group.messages);
    } else if (group.byteCount >= maxGroupBytes) {
      group.timer.cancel();
      forwardIncompleteGroup(key, group);
    } else if (group.messages.size() == 1) {
      group.timer.cancel();
      group.timer =
          eventLoop.schedule(
              source ? SOURCE_TIMEOUT_MILLIS : DESTINATION_TIMEOUT_MILLIS,
              () -> forwardIncompleteGroup(key, group));
    }
    credits.checkSender(source, sender);
  }

  private void forwardIncompleteGroup(Key key, Group group) {
    forwardMessages(key, group.messages);
    group.messages.clear();
    group.byteCount = 0;
    group.timer = eventLoop.schedule(EXPIRY_MILLIS, () -> groups.remove(key));
  }

  private void forwardMessages(Key key, List<RelayMessage> messages) {
    if (key.source()) {
      forwardToRows(messages);
    } else {
      forwardToWorkers(messages);
    }
  }

  private void forwardToRows(List<RelayMessage> messages) {
    RelayMessage first = messages.get(0);
    int rangeCount = messages.stream().mapToInt(RelayMessage::getRangeCount).sum();
    context
        .getMetric("relayed_ranges_total", "Map outputs that this worker relayed.")
        .add(rangeCount);
    for (int index = 0; index < first.getPartsCount(); index++) {
      RelayMessage.Part part = first.getParts(index);
      RelayMessage.Builder message =
          first.toBuilder()
              .setRangeCount(rangeCount)
              .clearParts()
              .addParts(
                  part.toBuilder()
                      .clearRelay()
                      .setShuffleBlocks(joinShuffleBlocks(messages, index)));
      context
          .messenger()
          .sendMessage(part.getRelay(), Envelope.newBuilder().setRelayMessage(message));
      credits.recordForward(true, part.getRelay());
    }
  }

  private void forwardToWorkers(List<RelayMessage> messages) {
    RelayMessage first = messages.get(0);
    List<Routes.Destination> destinations =
        ByteStrings.parseMessage(
                Routes.Row.parser(), ByteStrings.toSlice(first.getParts(0).getRow()))
            .getDestinationsList();
    ByteString[] shuffleBlocks =
        ShuffleBlocks.splitShuffleBlocks(
            joinShuffleBlocks(messages, 0),
            destinations.stream().mapToInt(Routes.Destination::getPartitionsCount).toArray());
    for (int index = 0; index < shuffleBlocks.length; index++) {
      ShuffleMessage.Builder message =
          ShuffleMessage.newBuilder()
              .setBatch(first.getBatch())
              .setPlanHash(first.getPlanHash())
              .setStage(first.getStage())
              .setShuffleBlocks(shuffleBlocks[index]);
      context
          .messenger()
          .sendMessage(
              destinations.get(index).getWorker(),
              Envelope.newBuilder().setShuffleMessage(message));
      credits.recordForward(false, destinations.get(index).getWorker());
    }
  }

  private static ByteString joinShuffleBlocks(List<RelayMessage> messages, int partIndex) {
    return ByteString.copyFrom(
        messages.stream().map(message -> message.getParts(partIndex).getShuffleBlocks()).toList());
  }
}
