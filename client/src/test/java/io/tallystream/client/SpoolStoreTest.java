package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.client.SpoolEntry.Cursor;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolStoreTest {
  private int callsUntilDeletion = -1;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void deliversExactlyTheConfirmedWritesWhenDeletedDuringACycle(int callIndex, @TempDir Path parent)
      throws IOException {
    Path directory = parent.resolve("spool");
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory);
        SpoolStore store =
            new SpoolStore(createDeletingDisk(disk, directory), FakeReceiver.SCHEMA, 1 << 20, 1)) {
      SpoolEntry entry =
          new SpoolEntry(List.of(Frame.createEmptyRange(7, 1, 0, 1)), new Cursor(1, "1"), 1, "");
      callsUntilDeletion = callIndex;

      SpoolStore.Result result =
          store.runCycle(
              new SpoolStore.Request(
                  List.of(store.encodeWrite(entry)),
                  List.of(),
                  List.of(),
                  List.of(),
                  "",
                  1 << 20,
                  false,
                  false,
                  null));

      assertThat(result.reads()).hasSize(result.storedCount());
      assertThat(result.summary().cursor().version()).isEqualTo(result.storedCount());
    }
  }

  @ParameterizedTest
  @CsvSource({"first,false,true", "other,false,false", "other,true,true"})
  void restoresTheWorkersOfAStateWithoutConfiguredReceivers(
      String configuredHost, boolean usesTls, boolean expectsWorkers, @TempDir Path directory)
      throws IOException {
    List<Endpoint> workers = List.of(new Endpoint("first", 7000), new Endpoint("second", 7000));
    try (FileSystemDisk disk = FileSystemDisk.openDirectory(directory)) {
      try (SpoolStore store = new SpoolStore(disk, FakeReceiver.SCHEMA, 1 << 20, 1)) {
        store.runCycle(
            new SpoolStore.Request(
                List.of(), List.of(), List.of(), workers, "", 1 << 20, false, false, null));
      }
      try (SpoolStore store = new SpoolStore(disk, FakeReceiver.SCHEMA, 1 << 20, 1)) {
        assertThat(store.restoreReceivers(List.of(new Endpoint(configuredHost, 7000)), usesTls))
            .isEqualTo(expectsWorkers ? workers : List.of());
      }
    }
  }

  private Disk createDeletingDisk(Disk disk, Path directory) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (proxy, method, arguments) -> {
              if (callsUntilDeletion-- == 0) {
                deleteDirectory(directory);
              }
              try {
                return method.invoke(disk, arguments);
              } catch (InvocationTargetException failure) {
                throw failure.getTargetException();
              }
            });
  }

  private static void deleteDirectory(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(directory);
  }
}
