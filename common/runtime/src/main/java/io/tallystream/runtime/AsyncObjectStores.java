package io.tallystream.runtime;

import io.tallystream.runtime.store.ObjectStore;
import io.tallystream.runtime.store.ObjectStoreProvider;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Role code's access to object stores. Tasks run concurrently on threads of their own, and their
 * callbacks on the main event loop. Each URL has its own threads, so a store that hangs delays no
 * other. Callers bound the number of tasks that they submit.
 */
public final class AsyncObjectStores {
  /** Blocking calls of one store. */
  public interface Task<T> {
    T runTask(ObjectStore store) throws IOException;
  }

  private final Supplier<TaskExecutor> executorFactory;
  private final Map<String, TaskExecutor> executorsByUrl = new HashMap<>();
  private final Supplier<ObjectStoreProvider> provider;
  private final Map<String, ObjectStore> storesByUrl = new HashMap<>();

  /** Only tasks call {@code provider}, so a node that uses no store loads none of its classes. */
  public AsyncObjectStores(
      Supplier<TaskExecutor> executorFactory, Supplier<ObjectStoreProvider> provider) {
    this.executorFactory = executorFactory;
    this.provider = provider;
  }

  /** Runs {@code task} on the store at {@code url}; {@code onFailure} receives what it throws. */
  public <T> void submitTask(
      String url, Task<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    getExecutor(url).submitTask(() -> task.runTask(openStore(url)), onSuccess, onFailure);
  }

  /** See {@link ObjectStoreProvider#prepareStore}. */
  public void prepareStore(String url, Runnable onSuccess, Consumer<Throwable> onFailure) {
    getExecutor(url)
        .submitTask(
            () -> {
              provider.get().prepareStore(url);
              return url;
            },
            prepared -> onSuccess.run(),
            onFailure);
  }

  /** Returns a message for an operator. That of a file system's exception may be only a path. */
  public static String describeFailure(Throwable failure) {
    return failure instanceof IOException && !(failure instanceof FileSystemException)
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }

  private TaskExecutor getExecutor(String url) {
    return executorsByUrl.computeIfAbsent(url, absent -> executorFactory.get());
  }

  private synchronized ObjectStore openStore(String url) throws IOException {
    ObjectStore store = storesByUrl.get(url);
    if (store == null) {
      store = provider.get().openStore(url);
      storesByUrl.put(url, store);
    }
    return store;
  }
}
