package io.tallystream.cluster.job;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.job.Job;
import io.tallystream.cluster.config.ConfigurationException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** Loads classes and resource streams from a JAR in memory, as an upgrade delivers it. */
final class JarClassLoader extends ClassLoader {
  private static final int MAX_EXPANDED_BYTES = 64 << 20;

  private final Map<String, byte[]> entries = new HashMap<>();

  JarClassLoader(ByteSlice jar) {
    super(Job.class.getClassLoader());
    int remainingBytes = MAX_EXPANDED_BYTES;
    try (ZipInputStream input =
        new ZipInputStream(new ByteArrayInputStream(jar.array(), jar.offset(), jar.length()))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        byte[] content = input.readNBytes(remainingBytes + 1);
        remainingBytes -= content.length;
        if (remainingBytes < 0) {
          throw new ConfigurationException(
              "the JAR expands to more than %d bytes".formatted(MAX_EXPANDED_BYTES));
        }
        entries.put(entry.getName(), content);
      }
    } catch (IOException invalid) {
      throw new ConfigurationException("the JAR is damaged: " + invalid.getMessage(), invalid);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    byte[] content = entries.get(name.replace('.', '/') + ".class");
    if (content == null) {
      throw new ClassNotFoundException(name);
    }
    return defineClass(name, content, 0, content.length);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] content = entries.get(name);
    return content == null ? super.getResourceAsStream(name) : new ByteArrayInputStream(content);
  }
}
