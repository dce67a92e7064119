package io.tallystream.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The future of a send with a cursor, which reports when the sending thread gets its failure. */
final class CursorFuture extends CompletableFuture<@Nullable Void> {
  private final Thread sendingThread = Thread.currentThread();
  private final Consumer<SendException> thrownFailureListener;

  CursorFuture(
      CompletableFuture<@Nullable Void> source, Consumer<SendException> thrownFailureListener) {
    this.thrownFailureListener = thrownFailureListener;
    var unused =
        source.handle(
            (none, failure) -> failure == null ? complete(null) : completeExceptionally(failure));
  }

  @Override
  public @Nullable Void join() {
    try {
      return super.join();
    } catch (CompletionException failure) {
      reportCause(failure);
      throw failure;
    }
  }

  @Override
  public @Nullable Void get() throws InterruptedException, ExecutionException {
    try {
      return super.get();
    } catch (ExecutionException failure) {
      reportCause(failure);
      throw failure;
    }
  }

  @Override
  public @Nullable Void get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (ExecutionException failure) {
      reportCause(failure);
      throw failure;
    }
  }

  private void reportCause(Exception failure) {
    if (Thread.currentThread().equals(sendingThread)
        && failure.getCause() instanceof SendException cause) {
      thrownFailureListener.accept(cause);
    }
  }
}
