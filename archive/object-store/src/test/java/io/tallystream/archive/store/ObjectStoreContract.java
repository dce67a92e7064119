package io.tallystream.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tallystream.runtime.store.ByteRange;
import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behaviour that every {@link ObjectStore} has. */
abstract class ObjectStoreContract {
  static final ObjectKey PARENT = new ObjectKey("manifests");
  static final ObjectKey KEY = PARENT.resolveChild("0001");

  ObjectStore store;

  abstract String createStoreUrl();

  abstract String getMissingStoreUrl();

  @BeforeEach
  void openStore() throws IOException {
    String url = createStoreUrl();
    ObjectStores.prepareStore(url);
    store = ObjectStores.openStore(url);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void readsCreatedObjects() throws IOException {
    for (int byteCount : new int[] {0, 1, 70_000, 20_000_000}) {
      ObjectKey key = PARENT.resolveChild("size=" + byteCount);
      byte[] content = createContent(byteCount);
      assertThat(store.findObject(key)).isEmpty();
      assertThat(store.createObject(key, content)).isTrue();
      assertThat(store.findObject(key)).contains(content);
    }
  }

  @Test
  void keepsFirstContentAndAcceptsItsRetry() throws IOException {
    assertThat(store.createObject(KEY, createContent(3_000_000))).isTrue();
    assertThat(store.createObject(KEY, createContent(3_000_001))).isFalse();
    assertThat(store.createObject(KEY, createContent(3_000_000))).isTrue();
    assertThat(store.findObject(KEY)).contains(createContent(3_000_000));
  }

  @Test
  void acceptsExactlyOneConcurrentWriter() throws Exception {
    int keyCount = 50;
    int writersPerKey = 8;
    var acceptedWrites = new ConcurrentLinkedQueue<Map.Entry<ObjectKey, byte[]>>();
    List<ObjectKey> keys =
        IntStream.range(0, keyCount)
            .mapToObj(index -> PARENT.resolveChild("batch-" + index))
            .toList();
    List<Callable<Boolean>> writers = new ArrayList<>();
    for (ObjectKey key : keys) {
      var barrier = new CyclicBarrier(writersPerKey);
      for (int writerIndex = 0; writerIndex < writersPerKey; writerIndex++) {
        byte[] content = createContent(1_000 + writerIndex);
        writers.add(
            () -> {
              barrier.await();
              return store.createObject(key, content)
                  && acceptedWrites.add(Map.entry(key, content));
            });
      }
    }
    var executor = Executors.newFixedThreadPool(writers.size());
    try {
      for (var result : executor.invokeAll(writers)) {
        result.get();
      }
    } finally {
      executor.shutdownNow();
    }
    assertThat(acceptedWrites).map(Map.Entry::getKey).containsExactlyInAnyOrderElementsOf(keys);
    for (var write : acceptedWrites) {
      assertThat(store.findObject(write.getKey())).contains(write.getValue());
    }
  }

  @Test
  void readsWholeRangeOrFails() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> store.readRange(KEY, new ByteRange(0, 1)))
        .withMessageContaining(KEY.path());
    store.createObject(KEY, new byte[] {10, 11, 12, 13});
    assertThat(store.readRange(KEY, new ByteRange(1, 2))).containsExactly(11, 12);
    assertThat(store.readRange(KEY, new ByteRange(3, 1))).containsExactly(13);
    for (ByteRange range : List.of(new ByteRange(3, 2), new ByteRange(4, 1), new ByteRange(9, 4))) {
      assertThatIOException()
          .isThrownBy(() -> store.readRange(KEY, range))
          .withMessageContaining(KEY.path());
    }
  }

  @Test
  void listsDirectChildrenInOrderAcrossPages() throws IOException {
    assertThat(store.listObjects(PARENT)).isEmpty();
    List<ObjectKey> expectedKeys =
        IntStream.range(1_000, 2_050)
            .mapToObj(index -> PARENT.resolveChild("batch-" + index))
            .toList();
    for (int index = expectedKeys.size() - 1; index >= 0; index--) {
      store.createObject(expectedKeys.get(index), new byte[0]);
    }
    store.createObject(new ObjectKey("manifests/nested/1"), new byte[1]);
    store.createObject(new ObjectKey("manifests-2/1"), new byte[1]);
    assertThat(store.listObjects(PARENT)).isEqualTo(expectedKeys);
    assertThat(store.listObjects(new ObjectKey("probes"))).isEmpty();
  }

  @Test
  void deletesObjectIdempotently() throws IOException {
    store.createObject(KEY, new byte[] {1});
    store.deleteObject(KEY);
    store.deleteObject(KEY);
    assertThat(store.findObject(KEY)).isEmpty();
    assertThat(store.createObject(KEY, new byte[] {2})).isTrue();
  }

  @Test
  void failsIfStoreIsMissing() throws IOException {
    String url = getMissingStoreUrl();
    try (ObjectStore missingStore = ObjectStores.openStore(url)) {
      assertThatIOException()
          .isThrownBy(() -> missingStore.findObject(KEY))
          .withMessageContaining(url);
      assertThatIOException()
          .isThrownBy(() -> missingStore.listObjects(PARENT))
          .withMessageContaining(url);
      assertThatIOException()
          .isThrownBy(() -> missingStore.createObject(KEY, new byte[1]))
          .withMessageContaining(url);
    }
  }

  private static byte[] createContent(int byteCount) {
    byte[] content = new byte[byteCount];
    new Random(byteCount).nextBytes(content);
    return content;
  }
}
