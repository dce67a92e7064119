package io.tallystream.cluster.job;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.job.Job;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Loads an upgrade's JAR as release 0.1 did, for the replay of batches that it planned. */
final class Version1ClassLoader extends ClassLoader {
  private final JobArchive archive;

  Version1ClassLoader(ByteSlice jar) {
    super(Job.class.getClassLoader());
    archive = JobArchive.expandJar(jar);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String entryName = name.replace('.', '/') + ".class";
    if (!archive.entryNames().contains(entryName)) {
      throw new ClassNotFoundException(name);
    }
    byte[] content = archive.readEntry(entryName);
    if (StopChecks.IS_REQUIRED) {
      content = StopChecks.insertChecks(content);
    }
    return defineClass(name, content, 0, content.length);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    return archive.entryNames().contains(name)
        ? new ByteArrayInputStream(archive.readEntry(name))
        : super.getResourceAsStream(name);
  }
}
