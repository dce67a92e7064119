package io.tallystream.coordinator.leader.archive;

import io.tallystream.coordinator.leader.context.Alarms;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.archive.ArchiveState;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.protocol.archive.InvalidArchiveException;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.AsyncObjectStores;
import io.tallystream.runtime.NodeEnvironment;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What the archive's classes need of one epoch's leader.
 *
 * @param appender appends a metadata entry, and calls back once it is applied or has failed
 * @param leading false once the epoch has ended
 * @param time supplies the cluster's time, which one wrong clock does not change
 * @param onProgress lets the leader act on a finished request
 */
public record ArchiveContext(
    NodeEnvironment environment,
    Requests requests,
    Metadata metadata,
    ClusterState state,
    Alarms alarms,
    BiConsumer<MetadataEntry.Builder, Runnable> appender,
    BooleanSupplier leading,
    Supplier<TimeStatus> time,
    Runnable onProgress) {

  ArchiveState getArchive() {
    return metadata.getArchive();
  }

  long getMonotonicMillis() {
    return environment.getEventLoop().getMonotonicMillis();
  }

  long getPlanTimeMillis() {
    return time.get().planTimeMillis();
  }

  /** Runs {@code task} on a store. {@code onFailure} receives the error's message. */
  <T> void submitTask(
      String url,
      AsyncObjectStores.Task<T> task,
      Consumer<T> onSuccess,
      Consumer<String> onFailure) {
    submitTask(url, task, onSuccess, onFailure, () -> {});
  }

  /** {@code onInvalidObject} precedes {@code onFailure} if an object is missing or damaged. */
  <T> void submitTask(
      String url,
      AsyncObjectStores.Task<T> task,
      Consumer<T> onSuccess,
      Consumer<String> onFailure,
      Runnable onInvalidObject) {
    environment
        .getObjectStores()
        .submitTask(
            url,
            task,
            result -> runCallback(() -> onSuccess.accept(result)),
            failure -> {
              if (failure instanceof InvalidArchiveException) {
                onInvalidObject.run();
              }
              createFailureHandler(onFailure).accept(failure);
            });
  }

  void prepareStore(String url, Runnable onSuccess, Consumer<String> onFailure) {
    environment
        .getObjectStores()
        .prepareStore(url, () -> runCallback(onSuccess), createFailureHandler(onFailure));
  }

  /** Runs the callback of a finished request, unless the epoch has ended. */
  void runCallback(Runnable callback) {
    if (leading.getAsBoolean()) {
      callback.run();
      onProgress.run();
    }
  }

  private Consumer<Throwable> createFailureHandler(Consumer<String> onFailure) {
    return failure ->
        runCallback(() -> onFailure.accept(AsyncObjectStores.describeFailure(failure)));
  }
}
