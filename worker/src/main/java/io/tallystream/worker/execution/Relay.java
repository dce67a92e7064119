package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteWriter;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RelaySlice;
import io.tallystream.protocol.proto.Slice;
import io.tallystream.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Combines the slices of one column of mappers into one message per destination, which turns N²
 * messages per batch into 2N√N. It keeps nothing: what a failed relay held is mapped again.
 */
final class Relay {
  /** How long the slices that have arrived wait for the rest of their column. */
  private static final long FLUSH_TIMEOUT_MILLIS = 200;

  private record Key(long batch, int columnIndex) {}

  private static final class Group {
    final Map<String, ByteWriter> sectionsByDestination = new LinkedHashMap<>();
    int rangeCount;
  }

  private final ExecutorContext context;
  private final Map<Key, Group> groups = new HashMap<>();

  Relay(ExecutorContext context) {
    this.context = context;
  }

  void addSlice(RelaySlice slice) {
    Key key = new Key(slice.getBatch(), slice.getColumn().getColumnIndex());
    Group group = groups.computeIfAbsent(key, this::startGroup);
    for (int index = 0; index < slice.getDestinationsCount(); index++) {
      group
          .sectionsByDestination
          .computeIfAbsent(slice.getDestinations(index), destination -> new ByteWriter(1024))
          .writeBytes(ByteStrings.toSlice(slice.getSections(index)));
    }
    if (++group.rangeCount >= slice.getColumn().getRangeCount()) {
      flushGroup(key, group);
    }
  }

  private Group startGroup(Key key) {
    Group group = new Group();
    EventLoop eventLoop = context.environment().getEventLoop();
    eventLoop.schedule(FLUSH_TIMEOUT_MILLIS, () -> flushGroup(key, group));
    return group;
  }

  private void flushGroup(Key key, Group group) {
    if (groups.remove(key, group)) {
      context
          .getMetric("relayed_ranges_total", "Map outputs that this worker relayed.")
          .add(group.rangeCount);
      group.sectionsByDestination.forEach(
          (destination, sections) ->
              context
                  .messenger()
                  .sendMessage(
                      destination,
                      Envelope.newBuilder()
                          .setSlice(
                              Slice.newBuilder()
                                  .setBatch(key.batch())
                                  .setSections(ByteStrings.wrapSlice(sections.asSlice())))));
    }
  }
}
