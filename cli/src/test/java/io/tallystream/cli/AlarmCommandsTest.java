package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.tallystream.protocol.AlarmCommands;
import io.tallystream.protocol.AlarmType;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class AlarmCommandsTest {
  private static final Pattern COMMAND = Pattern.compile("`tally ([^`]*)`");
  private static final Map<String, String> SUBJECTS_BY_CODE =
      Map.of("watermark_held", new UUID(1, 2).toString());

  @Test
  void everyCommandOfAnAlarmHasItsRequiredArguments() throws IllegalAccessException {
    List<String> commands =
        listNextSteps().stream()
            .map(step -> AlarmCommands.addDirectory(step, "cluster"))
            .flatMap(step -> COMMAND.matcher(step).results())
            .map(match -> match.group(1).replaceAll("%[12]\\$d|\\b(ID|BATCH)\\b", "17"))
            .toList();

    assertThat(commands).hasSizeGreaterThan(30);
    for (String command : commands) {
      assertThatNoException()
          .as(command)
          .isThrownBy(() -> TallyCommand.createCommandLine().parseArgs(command.split(" ", -1)));
    }
  }

  @Test
  void quotesTheSubjectAndTheDirectoryForAShell() {
    String nextStep =
        new AlarmType("code", "Run `tally time release {subject}`, or 'tally backup'.")
            .createAlarm("a b", "")
            .getNextStep();

    assertThat(AlarmCommands.addDirectory(nextStep, "/it's $1"))
        .isEqualTo(
            "Run `tally time release 'a b' --directory '/it'\\''s $1'`, or `tally backup --directory '/it'\\''s $1'`.");
  }

  /** Reads each constant that is an {@link AlarmType}, or a text named like a next step. */
  private static List<String> listNextSteps() throws IllegalAccessException {
    List<String> nextSteps = new ArrayList<>();
    for (JavaClass type : new ClassFileImporter().importPackages("io.tallystream")) {
      for (JavaField field : type.getFields()) {
        if (field.getModifiers().contains(JavaModifier.STATIC)
            && (field.getRawType().isEquivalentTo(AlarmType.class)
                || field.getName().endsWith("NEXT_STEP"))) {
          Field constant = field.reflect();
          constant.setAccessible(true);
          Object value = constant.get(null);
          nextSteps.add(
              value instanceof AlarmType alarm
                  ? alarm
                      .createAlarm(SUBJECTS_BY_CODE.getOrDefault(alarm.code(), "1"), "")
                      .getNextStep()
                  : value.toString());
        }
      }
    }
    return nextSteps;
  }
}
