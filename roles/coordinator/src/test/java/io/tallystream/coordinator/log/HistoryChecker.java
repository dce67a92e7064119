package io.tallystream.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Keeps the group's one history, and checks every member's state machine calls against it. */
final class HistoryChecker {
  private static final int ENTRY_HEADER_BYTES = 2 * Long.BYTES;
  private static final int SNAPSHOT_CHUNK_COUNT = 3;

  /** Chunks that every snapshot ends with, like the plans that real ones retain. */
  final List<ByteSlice> retainedChunks = new ArrayList<>();

  /** The hash of the history up to each applied entry. */
  private final List<Long> prefixHashes = new ArrayList<>(List.of(0L));

  private final Set<Long> startedEpochs = new HashSet<>();
  private long highestEpoch;
  private long lastEntryEpoch;
  private long lastEntrySequence;

  int getCommittedCount() {
    return prefixHashes.size() - 1;
  }

  long getHighestEpoch() {
    return highestEpoch;
  }

  /** The state machine and client of one process. */
  final class Member implements MetadataLog.StateMachine {
    private final MetadataLog log;
    private int appliedCount;
    private long hash;
    private long epoch;
    private long appendedSequence;
    private long appliedSequence;
    private int pendingCount;
    private boolean preparationPending;

    Member(MetadataLog log) {
      this.log = log;
    }

    MetadataLog getLog() {
      return log;
    }

    int getAppliedCount() {
      return appliedCount;
    }

    int getPendingCount() {
      return pendingCount;
    }

    boolean isLeading() {
      return epoch > 0;
    }

    void appendEntry(int paddingBytes) {
      long entryEpoch = epoch;
      long sequence = ++appendedSequence;
      ByteBuffer entry = ByteBuffer.allocate(ENTRY_HEADER_BYTES + paddingBytes);
      pendingCount++;
      log.appendEntry(
          ByteSlice.wrap(entry.putLong(entryEpoch).putLong(sequence).array()),
          committed -> {
            pendingCount--;
            if (committed) {
              assertThat(appliedSequence).as("last applied sequence").isEqualTo(sequence);
            } else {
              assertThat(epoch).as("epoch after a failed append").isNotEqualTo(entryEpoch);
            }
          });
    }

    void confirmLeadership() {
      boolean deposed = epoch < highestEpoch;
      log.confirmLeadership(
          confirmed -> assertThat(confirmed && deposed).as("confirmed when deposed").isFalse());
    }

    /** Two thirds of the entries have a preparation. */
    @Override
    public Optional<Runnable> prepareEntry(ByteSlice entry) {
      int expectedCount = appliedCount;
      preparationPending = appliedCount % 3 != 0;
      return preparationPending
          ? Optional.of(
              () -> {
                assertThat(appliedCount)
                    .as("entries before a preparation")
                    .isEqualTo(expectedCount);
                preparationPending = false;
              })
          : Optional.empty();
    }

    @Override
    public void applyEntry(ByteSlice entry) {
      assertThat(preparationPending).as("applied before its preparation").isFalse();
      ByteBuffer fields = ByteBuffer.wrap(entry.toByteArray());
      long entryEpoch = fields.getLong();
      appliedSequence = fields.getLong();
      if (isLeading()) {
        assertThat(entryEpoch).as("epoch of an entry applied while leading").isEqualTo(epoch);
      }
      hash = hash * 0x9E3779B97F4A7C15L + (entryEpoch << 32) + appliedSequence + entry.length();
      if (++appliedCount == prefixHashes.size()) {
        assertThat(entryEpoch).as("epoch of a new entry").isGreaterThanOrEqualTo(lastEntryEpoch);
        assertThat(appliedSequence)
            .as("sequence within epoch %d", entryEpoch)
            .isEqualTo(entryEpoch == lastEntryEpoch ? lastEntrySequence + 1 : 1);
        lastEntryEpoch = entryEpoch;
        lastEntrySequence = appliedSequence;
        prefixHashes.add(hash);
      }
      checkHash();
    }

    /** Each process divides the image differently, so mixed chunks fail the restore. */
    @Override
    public Supplier<List<ByteSlice>> captureSnapshot() {
      List<ByteSlice> chunks = new ArrayList<>();
      for (int chunkIndex = 0; chunkIndex < SNAPSHOT_CHUNK_COUNT; chunkIndex++) {
        ByteBuffer chunk =
            ByteBuffer.allocate(ENTRY_HEADER_BYTES + 1 + (int) appendedSequence % 64);
        chunk.put((byte) chunkIndex).putInt(appliedCount).putLong(hash);
        chunks.add(ByteSlice.wrap(chunk.array()));
      }
      chunks.addAll(retainedChunks);
      return () -> chunks;
    }

    @Override
    public Runnable loadSnapshot(List<ByteSlice> chunks) {
      return () -> restoreSnapshot(chunks);
    }

    private void restoreSnapshot(List<ByteSlice> chunks) {
      assertThat(isLeading()).as("leading during a restore").isFalse();
      assertThat(chunks).hasSize(SNAPSHOT_CHUNK_COUNT + retainedChunks.size());
      byte[] expected = chunks.get(0).toByteArray();
      for (int chunkIndex = 0; chunkIndex < SNAPSHOT_CHUNK_COUNT; chunkIndex++) {
        expected[0] = (byte) chunkIndex;
        assertThat(chunks.get(chunkIndex).toByteArray()).isEqualTo(expected);
      }
      ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOfRange(expected, 1, expected.length));
      int restoredCount = fields.getInt();
      assertThat(restoredCount).as("restored entry count").isGreaterThanOrEqualTo(appliedCount);
      appliedCount = restoredCount;
      hash = fields.getLong();
      checkHash();
    }

    @Override
    public void startLeading(long newEpoch) {
      assertThat(isLeading()).as("already leading").isFalse();
      assertThat(startedEpochs.add(newEpoch)).as("first leader of epoch %d", newEpoch).isTrue();
      if (newEpoch > highestEpoch) {
        assertThat(appliedCount).as("entries of a new leader").isEqualTo(getCommittedCount());
        highestEpoch = newEpoch;
      }
      epoch = newEpoch;
      appendedSequence = 0;
    }

    @Override
    public void stopLeading() {
      assertThat(isLeading()).as("leading before stopLeading").isTrue();
      epoch = 0;
    }

    private void checkHash() {
      assertThat(hash)
          .as("hash at entry %d", appliedCount)
          .isEqualTo(prefixHashes.get(appliedCount));
    }
  }
}
