package io.tallystream.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotStoreTest {
  private static final int CHUNK_BYTES = 1_000;

  @TempDir private Path directory;
  private FileSystemDisk disk;
  private long startCount;

  @BeforeEach
  void openDisk() throws IOException {
    disk = FileSystemDisk.openDirectory(directory);
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
  }

  @Test
  void writesRetainedChunksOnceAcrossRestarts() throws IOException {
    ByteString first = createChunk(1);
    ByteString second = createChunk(2);
    SnapshotStore store = recoverStore().store();
    assertThat(store.writeSnapshot(createSnapshot(1, first))).isEqualTo(CHUNK_BYTES);
    assertThat(store.writeSnapshot(createSnapshot(2, first, second))).isEqualTo(CHUNK_BYTES);

    SnapshotStore.Recovered recovered = recoverStore();
    assertThat(recovered.snapshot()).isEqualTo(createSnapshot(2, first, second));
    ByteString recoveredSecond = recovered.snapshot().chunks().get(1);
    assertThat(recovered.store().writeSnapshot(createSnapshot(3, recoveredSecond))).isZero();

    assertThat(recoverStore().snapshot()).isEqualTo(createSnapshot(3, second));
    assertThat(measureFiles()).isLessThan(2 * CHUNK_BYTES);
  }

  @Test
  void rewritesChunkOfMostlyUnusedFile() throws IOException {
    ByteString[] chunks =
        IntStream.range(0, 8).mapToObj(SnapshotStoreTest::createChunk).toArray(ByteString[]::new);
    SnapshotStore store = recoverStore().store();
    store.writeSnapshot(createSnapshot(1, chunks));

    assertThat(store.writeSnapshot(createSnapshot(2, chunks[3]))).isEqualTo(CHUNK_BYTES);
    assertThat(measureFiles()).isLessThan(2 * CHUNK_BYTES);
  }

  @Test
  void ignoresSnapshotWhoseEarlierFileIsLost() throws IOException {
    ByteString first = createChunk(1);
    SnapshotStore store = recoverStore().store();
    store.writeSnapshot(createSnapshot(1, first));
    List<String> firstFiles = disk.listFiles();
    store.writeSnapshot(createSnapshot(2, first, createChunk(2)));
    for (String name : firstFiles) {
      disk.deleteFile(name);
    }

    assertThat(recoverStore().snapshot()).isEqualTo(Snapshot.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 255, 599})
  void scrubRepairsAnyOfManyConsecutiveRecords(int damagedIndex) throws IOException {
    ByteString[] chunks =
        IntStream.range(0, 600).mapToObj(SnapshotStoreTest::createChunk).toArray(ByteString[]::new);
    SnapshotStore store = recoverStore().store();
    store.writeSnapshot(createSnapshot(1, chunks));
    Path firstFile = directory.resolve(disk.listFiles().get(0));
    store.writeSnapshot(createSnapshot(2, chunks));
    store.startScrubPass();
    assertThat(store.scrubRecords(Long.MAX_VALUE)).isEmpty();

    byte[] content = Files.readAllBytes(firstFile);
    content[(2 * damagedIndex + 1) * content.length / (2 * chunks.length)] ^= 1;
    Files.write(firstFile, content);
    store.startScrubPass();

    assertThat(store.scrubRecords(Long.MAX_VALUE)).containsInstanceOf(CorruptDataException.class);
    assertThat(recoverStore().snapshot()).isEqualTo(createSnapshot(2, chunks));
  }

  private SnapshotStore.Recovered recoverStore() throws IOException {
    return SnapshotStore.recoverStore(disk, ++startCount);
  }

  private long measureFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static Snapshot createSnapshot(long index, ByteString... chunks) {
    return new Snapshot(
        RaftPosition.newBuilder().setTerm(1).setIndex(index).build(), List.of(chunks));
  }

  private static ByteString createChunk(int value) {
    byte[] bytes = new byte[CHUNK_BYTES];
    Arrays.fill(bytes, (byte) value);
    return ByteString.copyFrom(bytes);
  }
}
