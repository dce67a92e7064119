package io.tallystream.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.protocol.AlarmCommands;
import java.nio.file.Path;

/** Formats a coordinator's alarms for a terminal. */
public final class AlarmText {
  private AlarmText() {}

  /**
   * Returns the cause and the next step, whose commands act on the cluster in {@code directory}.
   */
  public static String formatAlarm(JsonNode alarm, Path directory) {
    return alarm.path("cause").asText()
        + " "
        + AlarmCommands.addDirectory(alarm.path("next_step").asText(), directory.toString());
  }
}
