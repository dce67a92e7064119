package io.tallystream.worker;

import io.tallystream.protocol.config.Setting;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.execution.ExecutionSettings;
import io.tallystream.worker.ingest.IngestSettings;
import java.util.List;
import java.util.stream.Stream;

/** The tuning parameters of a worker. */
public final class WorkerSettings {
  public static final List<Setting> ALL =
      Stream.of(IngestSettings.ALL, StorageSettings.ALL, ExecutionSettings.ALL)
          .flatMap(List::stream)
          .toList();

  private WorkerSettings() {}
}
