package io.tallystream.cluster.job;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.cluster.config.ConfigurationException;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOError;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;

/** The entries of one JAR or class directory of a job. */
record JobArchive(Set<String> entryNames, EntryOpener opener) {
  private static final int MAX_EXPANDED_BYTES = 64 << 20;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Opens one of the {@code entryNames}. */
  interface EntryOpener {
    InputStream openEntry(String name) throws IOException;
  }

  byte[] readEntry(String name) {
    try (InputStream input = opener.openEntry(name)) {
      return input.readAllBytes();
    } catch (IOException failure) {
      // An exception inside a function of the job would reject its record; an Error fails the task.
      throw new IOError(failure);
    }
  }

  Manifest readManifest() {
    if (!entryNames.contains(JarFile.MANIFEST_NAME)) {
      return new Manifest();
    }
    try (InputStream input = opener.openEntry(JarFile.MANIFEST_NAME)) {
      return new Manifest(input);
    } catch (IOException invalid) {
      throw new ConfigurationException(
          "the JAR's manifest is damaged: " + invalid.getMessage(), invalid);
    }
  }

  /**
   * Reads a JAR as an upgrade delivers it. Each entry is compressed again, so that the archive
   * takes about the JAR's size in the heap.
   */
  static JobArchive expandJar(ByteSlice jar) {
    Map<String, byte[]> entries = new HashMap<>();
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    byte[] buffer = new byte[BUFFER_BYTES];
    int remainingBytes = MAX_EXPANDED_BYTES;
    try (ZipInputStream input =
        new ZipInputStream(new ByteArrayInputStream(jar.array(), jar.offset(), jar.length()))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        deflater.reset();
        try (OutputStream output = new DeflaterOutputStream(content, deflater)) {
          for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
            remainingBytes -= length;
            if (remainingBytes < 0) {
              throw new ConfigurationException(
                  "the JAR expands to more than %d bytes".formatted(MAX_EXPANDED_BYTES));
            }
            output.write(buffer, 0, length);
          }
        }
        entries.put(entry.getName(), content.toByteArray());
      }
    } catch (IOException invalid) {
      throw new ConfigurationException("the JAR is damaged: " + invalid.getMessage(), invalid);
    } finally {
      deflater.end();
    }
    return new JobArchive(
        entries.keySet(),
        name ->
            new BufferedInputStream(
                new InflaterInputStream(new ByteArrayInputStream(entries.get(name)))));
  }

  /** Opens an element of {@code job_classpath}, which stays open for as long as the job runs. */
  static JobArchive openPath(Path path) {
    if (!Files.exists(path)) {
      throw new ConfigurationException("job_classpath: %s does not exist".formatted(path));
    }
    try {
      if (Files.isDirectory(path)) {
        try (Stream<Path> files = Files.walk(path)) {
          return new JobArchive(
              files.map(file -> path.relativize(file).toString()).collect(Collectors.toSet()),
              name -> Files.newInputStream(path.resolve(name)));
        }
      }
      ZipFile zip = new ZipFile(path.toFile());
      return new JobArchive(
          zip.stream().map(ZipEntry::getName).collect(Collectors.toSet()),
          name -> zip.getInputStream(zip.getEntry(name)));
    } catch (IOException invalid) {
      throw new ConfigurationException(
          "job_classpath: %s cannot be read as a JAR: %s".formatted(path, invalid.getMessage()),
          invalid);
    }
  }
}
