package io.tallystream.cluster.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tallystream.api.data.ByteSlice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

class JobArchiveTest {
  @Test
  void keepsEntriesCompressed() throws IOException {
    byte[] content = new byte[64 << 20];
    content[content.length - 1] = 1;
    ByteSlice jar = createJar(content);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    JobArchive archive = JobArchive.expandJar(jar);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8 << 20);
    assertThat(archive.readEntry("rates.bin")).isEqualTo(content);
    assertThat(archive.readEntry("empty.bin")).isEmpty();
  }

  @Test
  void refusesAJarThatExpandsBeyondTheLimit() throws IOException {
    ByteSlice jar = createJar(new byte[(64 << 20) + 1]);

    assertThatThrownBy(() -> JobArchive.expandJar(jar))
        .hasMessage("the JAR expands to more than 67108864 bytes");
  }

  private static ByteSlice createJar(byte[] content) throws IOException {
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(jar)) {
      output.putNextEntry(new ZipEntry("rates.bin"));
      output.write(content);
      output.putNextEntry(new ZipEntry("empty.bin"));
    }
    return ByteSlice.wrap(jar.toByteArray());
  }
}
