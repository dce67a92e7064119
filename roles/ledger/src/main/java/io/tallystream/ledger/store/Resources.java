package io.tallystream.ledger.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Closes several resources together, such as those that a failed constructor had opened. */
public final class Resources implements Closeable {
  private final List<Closeable> resources = new ArrayList<>();

  /** Opens something that consists of several resources. */
  public interface Opener<T> {
    T openParts(Resources resources) throws IOException;
  }

  /** Runs {@code opener}, and closes what it has opened if it throws. */
  public static <T> T openWith(Opener<T> opener) throws IOException {
    Resources resources = new Resources();
    try {
      return opener.openParts(resources);
    } catch (IOException | RuntimeException failure) {
      resources.close();
      throw failure;
    }
  }

  public <T extends Closeable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }

  /** Closes every resource, and then throws the last failure, if any. */
  @Override
  public void close() throws IOException {
    IOException lastFailure = null;
    for (Closeable resource : resources) {
      try {
        resource.close();
      } catch (IOException failure) {
        lastFailure = failure;
      }
    }
    resources.clear();
    if (lastFailure != null) {
      throw lastFailure;
    }
  }
}
