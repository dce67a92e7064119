package io.tallystream.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tallystream.cluster.config.KnownSettings;
import io.tallystream.protocol.config.Setting;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.tallystream");

  @ParameterizedTest
  @CsvSource({
    "api,         api",
    "runtime,     api",
    "formats,     api",
    "metering,    api",
    "table,       api",
    "http,        api runtime",
    "protocol,    api runtime table",
    "engine,      api runtime table protocol",
    "client,      api runtime protocol.site",
    "coordinator, api runtime table protocol",
    "ledger,      api runtime table protocol formats http",
    "worker,      api runtime table protocol formats http engine",
  })
  void moduleUsesOnlyItsDependencies(String module, String dependencies) {
    String[] allowedPackages = toPackages(module + " " + dependencies);
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(module))
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("io.tallystream..")
                .and(JavaClass.Predicates.resideOutsideOfPackages(allowedPackages)))
        .check(CLASSES);
  }

  @Test
  void workerStartsWithoutSlowLoadingLibraries() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPackages("api runtime table http protocol formats engine worker metering"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("picocli..", "com.fasterxml.jackson.databind..")
        .check(CLASSES);
  }

  @Test
  void rolesUseOnlyTheInjectedClockAndThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages("protocol engine worker coordinator ledger"))
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Thread.class, "sleep", long.class)
        .orShould()
        .callMethod(Thread.class, "start")
        .check(CLASSES);
  }

  @Test
  void configurationKnowsEverySetting() throws ReflectiveOperationException {
    List<Setting> declaredSettings = new ArrayList<>();
    for (JavaClass owner : CLASSES) {
      for (var field : owner.getFields()) {
        Field reflected = field.getRawType().isEquivalentTo(Setting.class) ? field.reflect() : null;
        if (reflected != null && Modifier.isStatic(reflected.getModifiers())) {
          reflected.setAccessible(true);
          declaredSettings.add((Setting) reflected.get(null));
        }
      }
    }
    assertThat(KnownSettings.ALL).containsExactlyInAnyOrderElementsOf(declaredSettings);
    assertThat(KnownSettings.ALL).extracting(Setting::name).doesNotHaveDuplicates();
  }

  private static String[] toPackages(String modules) {
    return Arrays.stream(modules.split(" ", -1))
        .map(module -> "io.tallystream." + module + "..")
        .toArray(String[]::new);
  }
}
