package io.tallystream.runtime.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.runtime.Disk;
import io.tallystream.runtime.process.FileSystemDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskReadsTest {
  @Test
  void reportsBadSectorIfDirectReadsSucceed(@TempDir Path directory) {
    assertThatThrownBy(() -> failRead(directory, /* hasDirectIo= */ true))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("bad sector");
  }

  @Test
  void reportsNoBadSectorWithoutDirectIo(@TempDir Path directory) {
    assertThatThrownBy(() -> failRead(directory, /* hasDirectIo= */ false))
        .isInstanceOf(UnreadableDataException.class);
  }

  private static void failRead(Path directory, boolean hasDirectIo) throws IOException {
    try (FileSystemDisk delegate = FileSystemDisk.openDirectory(directory)) {
      Disk disk =
          (Disk)
              Proxy.newProxyInstance(
                  Disk.class.getClassLoader(),
                  new Class<?>[] {Disk.class},
                  (proxy, method, arguments) -> {
                    if (!method.getName().equals("openDirect")) {
                      return method.invoke(delegate, arguments);
                    }
                    if (!hasDirectIo) {
                      throw new IOException("Invalid argument");
                    }
                    return delegate.openFile((String) arguments[0]);
                  });
      DiskReads.readOrReportBadSector(
          disk,
          () -> {
            throw new UnreadableDataException("data", 0, 1, new IOException("Input/output error"));
          });
    }
  }
}
