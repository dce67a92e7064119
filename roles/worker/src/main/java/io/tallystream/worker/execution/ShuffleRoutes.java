package io.tallystream.worker.execution;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RelayMessage;
import io.tallystream.protocol.proto.Routes;
import io.tallystream.protocol.proto.ShuffleMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Turns a range's shuffle blocks into messages, by one version of the routes. Immutable. */
final class ShuffleRoutes {
  /** A recipient and the partitions whose shuffle blocks it needs, in the order that it expects. */
  private static final class Target {
    final String worker;
    final int[] partitions;

    Target(List<Routes.Destination> destinations) {
      worker = destinations.get(0).getWorker();
      int partitionCount = 0;
      for (Routes.Destination destination : destinations) {
        partitionCount += destination.getPartitionsCount();
      }
      partitions = new int[partitionCount];
      int targetIndex = 0;
      for (Routes.Destination destination : destinations) {
        for (int index = 0; index < destination.getPartitionsCount(); index++) {
          partitions[targetIndex++] = destination.getPartitions(index);
        }
      }
    }
  }

  private final List<Target> rowTargets = new ArrayList<>();
  private final List<ByteString> encodedRows = new ArrayList<>();
  private final BitSet partitions = new BitSet();

  ShuffleRoutes(Routes routes) {
    for (Routes.Row row : routes.getRowsList()) {
      Target target = new Target(row.getDestinationsList());
      rowTargets.add(target);
      encodedRows.add(row.toByteString());
      for (int partition : target.partitions) {
        partitions.set(partition);
      }
    }
  }

  /** Returns the partitions that have a destination. The caller must not change the set. */
  BitSet getPartitions() {
    return partitions;
  }

  /** Returns the workers to which {@link #createMessages} sends. */
  List<String> listRecipients(BatchLaunch launch) {
    return launch.hasRelay()
        ? List.of(launch.getRelay().getRelay())
        : rowTargets.stream().map(target -> target.worker).toList();
  }

  List<Outgoing> createMessages(BatchLaunch launch, int rangeIndex, ByteSlice[] shuffleBlocks) {
    return launch.hasRelay()
        ? List.of(createRelayMessage(launch, rangeIndex, shuffleBlocks))
        : createDirectMessages(launch, rangeIndex, shuffleBlocks);
  }

  /** Each row of a direct shuffle has one destination. */
  private List<Outgoing> createDirectMessages(
      BatchLaunch launch, int rangeIndex, ByteSlice[] shuffleBlocks) {
    List<Outgoing> messages = new ArrayList<>();
    for (Target target : rowTargets) {
      ShuffleMessage.Builder message =
          ShuffleMessage.newBuilder()
              .setBatch(launch.getHeader().getBatch())
              .setPlanHash(launch.getHeader().getPlanHash())
              .setStage(launch.getStage())
              .setShuffleBlocks(
                  ShuffleBlocks.encodeShuffleBlocks(rangeIndex, target.partitions, shuffleBlocks));
      messages.add(new Outgoing(target.worker, Envelope.newBuilder().setShuffleMessage(message)));
    }
    return messages;
  }

  private Outgoing createRelayMessage(
      BatchLaunch launch, int rangeIndex, ByteSlice[] shuffleBlocks) {
    RelayMessage.Builder message =
        RelayMessage.newBuilder()
            .setEpoch(launch.getEpoch())
            .setBatch(launch.getHeader().getBatch())
            .setPlanHash(launch.getHeader().getPlanHash())
            .setStage(launch.getStage())
            .setAssignment(launch.getRelay())
            .setRangeCount(1);
    for (int index = 0; index < rowTargets.size(); index++) {
      Target target = rowTargets.get(index);
      message.addParts(
          RelayMessage.Part.newBuilder()
              .setRelay(target.worker)
              .setRow(encodedRows.get(index))
              .setShuffleBlocks(
                  ShuffleBlocks.encodeShuffleBlocks(rangeIndex, target.partitions, shuffleBlocks)));
    }
    return new Outgoing(
        launch.getRelay().getRelay(), Envelope.newBuilder().setRelayMessage(message));
  }
}
