package io.tallystream.cluster.config;

import io.tallystream.protocol.config.Setting;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The settings of all areas. */
public final class KnownSettings {
  /** Every setting, ordered by name. */
  public static final List<Setting> ALL =
      Stream.<List<Setting>>of()
          .flatMap(List::stream)
          .sorted(Comparator.comparing(Setting::name))
          .toList();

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
