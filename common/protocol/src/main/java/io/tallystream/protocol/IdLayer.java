package io.tallystream.protocol;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.MalformedDataException;

/**
 * An immutable, sorted list of disjoint intervals of record ids, which is searched in its encoding.
 *
 * <p>An interval is four varints: site id, stream id, first sequence, and last minus first. The
 * site id is relative to the previous interval's, the stream id too within a site, and the first
 * sequence within a stream. Every 32nd interval is relative to zeros. The offsets of those, and
 * then the interval count, follow as 32-bit integers.
 */
final class IdLayer {
  private static final int BLOCK_INTERVAL_COUNT = 32;
  private static final int MIN_INTERVAL_BYTES = 4;

  private final ByteSlice bytes;
  private final int intervalCount;
  private final int blockCount;
  private final int offsetsStart;

  IdLayer(ByteSlice bytes) {
    this.bytes = bytes;
    intervalCount = bytes.length() < Integer.BYTES ? 0 : readInt(bytes.length() - Integer.BYTES);
    blockCount = (intervalCount - 1) / BLOCK_INTERVAL_COUNT + 1;
    offsetsStart = bytes.length() - Integer.BYTES * (blockCount + 1);
    if (intervalCount < 1 || intervalCount > offsetsStart / MIN_INTERVAL_BYTES) {
      throw new MalformedDataException(
          "id layer has intervalCount=%d in %d bytes".formatted(intervalCount, bytes.length()));
    }
  }

  ByteSlice getBytes() {
    return bytes;
  }

  int getIntervalCount() {
    return intervalCount;
  }

  /** Returns a cursor on the first interval. */
  Cursor openCursor() {
    return new Cursor(0);
  }

  /** Returns a cursor at most one block before the last interval that starts at or below an id. */
  Cursor seekCursor(long siteId, long streamId, long sequence) {
    int low = 0;
    int high = blockCount - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (new Cursor(middle).compareStart(siteId, streamId, sequence) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return new Cursor(low);
  }

  /** Returns the union of two layers that share no id. */
  static IdLayer mergeLayers(IdLayer left, IdLayer right) {
    Writer writer = new Writer(left.bytes.length() + right.bytes.length());
    Cursor first = left.openCursor();
    Cursor second = right.openCursor();
    while (first.isValid() || second.isValid()) {
      boolean takesFirst =
          !second.isValid()
              || (first.isValid()
                  && first.compareStart(second.siteId, second.streamId, second.first) < 0);
      writer.moveInterval(takesFirst ? first : second);
    }
    return writer.finishLayer();
  }

  private int readInt(int offset) {
    return new ByteReader(bytes.slice(offset, Integer.BYTES)).readInt();
  }

  /** Reads intervals in ascending order. Both ends of an interval are inclusive. */
  final class Cursor {
    private final ByteReader input;
    private int index;
    long siteId;
    long streamId;
    long first;
    long last;

    private Cursor(int block) {
      int offset = readInt(offsetsStart + Integer.BYTES * block);
      if (offset < 0 || offset >= offsetsStart) {
        throw new MalformedDataException(
            "id layer has offset=%d, expected 0 to %d".formatted(offset, offsetsStart - 1));
      }
      input = new ByteReader(bytes.slice(offset, offsetsStart - offset));
      index = block * BLOCK_INTERVAL_COUNT - 1;
      advanceCursor();
    }

    boolean isValid() {
      return index < intervalCount;
    }

    boolean isInStream(long otherSiteId, long otherStreamId) {
      return siteId == otherSiteId && streamId == otherStreamId;
    }

    int compareStart(long otherSiteId, long otherStreamId, long sequence) {
      if (siteId != otherSiteId) {
        return Long.compare(siteId, otherSiteId);
      }
      return streamId != otherStreamId
          ? Long.compare(streamId, otherStreamId)
          : Long.compare(first, sequence);
    }

    void advanceCursor() {
      if (++index >= intervalCount) {
        return;
      }
      if (index % BLOCK_INTERVAL_COUNT == 0) {
        siteId = 0;
        streamId = 0;
        last = 0;
      }
      long previousStreamId = streamId;
      long siteDelta = input.readVarLong();
      siteId += siteDelta;
      streamId = input.readVarLong() + (siteDelta == 0 ? previousStreamId : 0);
      first = input.readVarLong() + (siteDelta == 0 && streamId == previousStreamId ? last : 0);
      last = first + input.readVarLong();
    }
  }

  /** Encodes intervals that arrive in ascending order, and joins adjacent ones. */
  static final class Writer {
    private final ByteWriter output;
    private final ByteWriter offsets = new ByteWriter(16);
    private int intervalCount;

    // The latest interval, whose length is written once it cannot be extended.
    private long siteId;
    private long streamId;
    private long first;
    private long last;

    Writer(int initialCapacity) {
      output = new ByteWriter(initialCapacity);
    }

    /** Adds the cursor's interval, and advances the cursor. */
    void moveInterval(Cursor cursor) {
      addInterval(cursor.siteId, cursor.streamId, cursor.first, cursor.last);
      cursor.advanceCursor();
    }

    void addInterval(long nextSiteId, long nextStreamId, long nextFirst, long nextLast) {
      if (intervalCount > 0) {
        if (nextSiteId == siteId && nextStreamId == streamId && nextFirst - 1 == last) {
          last = nextLast;
          return;
        }
        output.writeVarLong(last - first);
      }
      if (intervalCount++ % BLOCK_INTERVAL_COUNT == 0) {
        offsets.writeInt(output.getLength());
        siteId = 0;
        streamId = 0;
        last = 0;
      }
      boolean sameSite = nextSiteId == siteId;
      output.writeVarLong(nextSiteId - siteId);
      output.writeVarLong(nextStreamId - (sameSite ? streamId : 0));
      output.writeVarLong(nextFirst - (sameSite && nextStreamId == streamId ? last : 0));
      siteId = nextSiteId;
      streamId = nextStreamId;
      first = nextFirst;
      last = nextLast;
    }

    /** Returns the layer, which must have an interval. */
    IdLayer finishLayer() {
      output.writeVarLong(last - first);
      output.writeBytes(offsets.asSlice());
      output.writeInt(intervalCount);
      return new IdLayer(ByteSlice.wrap(output.asSlice().toByteArray()));
    }
  }
}
