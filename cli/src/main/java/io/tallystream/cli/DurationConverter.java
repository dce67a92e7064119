package io.tallystream.cli;

import com.typesafe.config.ConfigException;
import com.typesafe.config.ConfigValueFactory;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses durations as the configuration file does, but requires the unit. */
final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    try {
      Duration duration = ConfigValueFactory.fromAnyRef(text).atKey("value").getDuration("value");
      if (!duration.isNegative() && Character.isLetter(text.charAt(text.length() - 1))) {
        return duration;
      }
    } catch (ConfigException invalid) {
      // Reported below.
    }
    throw new TypeConversionException(
        "'%s' is not a duration such as 250ms, 30s or 5m".formatted(text));
  }
}
