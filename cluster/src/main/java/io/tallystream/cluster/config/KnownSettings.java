package io.tallystream.cluster.config;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.coordinator.log.MetadataLogSettings;
import io.tallystream.ledger.LedgerSettings;
import io.tallystream.postgresql.PostgresSettings;
import io.tallystream.protocol.MessengerSettings;
import io.tallystream.protocol.config.Setting;
import io.tallystream.worker.WorkerSettings;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The settings of all areas. */
public final class KnownSettings {
  /** Every setting, ordered by name. */
  public static final List<Setting> ALL =
      Stream.of(
              CoordinatorSettings.ALL,
              LedgerSettings.ALL,
              MessengerSettings.ALL,
              MetadataLogSettings.ALL,
              PostgresSettings.ALL,
              WorkerSettings.ALL)
          .flatMap(List::stream)
          .distinct()
          .sorted(Comparator.comparing(Setting::name))
          .toList();

  /** Settings of earlier releases, which a configuration file may still have. */
  static final Set<String> REMOVED_NAMES =
      Set.of("peer_reconnect_delay_millis", "retained_slice_bytes");

  private KnownSettings() {}

  /** Refuses an unknown {@code name} or a {@code value} out of range. */
  public static void checkSetting(String name, long value) {
    Setting setting =
        ALL.stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new ConfigurationException(
                        "unknown setting %s; see docs/configuration.md".formatted(name)));
    try {
      setting.checkValue(value);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException("setting " + invalid.getMessage(), invalid);
    }
  }
}
