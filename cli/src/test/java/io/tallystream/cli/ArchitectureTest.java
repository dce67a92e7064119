package io.tallystream.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tallystream.cluster.config.KnownSettings;
import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final String METERING_ADMIN_PACKAGE = "io.tallystream.metering.admin..";
  private static final String METADATA_PACKAGE = "io.tallystream.coordinator.metadata..";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.tallystream");

  @ParameterizedTest
  @CsvSource({
    "api,         api",
    "runtime,     api",
    "formats,     api",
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
  void meteringJobsUseOnlyTheApi() {
    noClasses()
        .that()
        .resideInAPackage("io.tallystream.metering..")
        .and()
        .resideOutsideOfPackage(METERING_ADMIN_PACKAGE)
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("io.tallystream..")
                .and(JavaClass.Predicates.resideOutsideOfPackages(toPackages("api metering"))))
        .check(CLASSES);
  }

  @Test
  void onlyBenchFeedAndDemoUseTheBenchmarks() {
    noClasses()
        .that()
        .resideOutsideOfPackages(toPackages("benchmarks"))
        .and()
        .haveNameNotMatching(".*\\.cli\\.(BenchCommand|FeedCommand|DemoCommand|WorkloadOptions)")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPackages("benchmarks"))
        .check(CLASSES);
  }

  @Test
  void workerStartsWithoutSlowLoadingLibraries() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPackages("api runtime table http protocol formats engine worker metering"))
        .and()
        .resideOutsideOfPackage(METERING_ADMIN_PACKAGE)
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
  void stateAndPoliciesHaveNoClockAndNoIo() {
    noClasses()
        .that()
        .resideInAnyPackage(METADATA_PACKAGE, "..leader.state..")
        .or()
        .implement(Policy.class)
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(
            LeaderContext.class,
            NodeEnvironment.class,
            EventLoop.class,
            Messenger.class,
            MetadataLog.class,
            RandomGenerator.class)
        .check(CLASSES);
  }

  /**
   * The state has no public mutable field, and every method that changes it is void or named so.
   */
  @Test
  void leaderPoliciesDoNotWriteState() {
    noClasses()
        .that()
        .implement(Policy.class)
        .or()
        .haveSimpleName("AttemptPlacer")
        .should()
        .callMethodWhere(
            DescribedPredicate.describe(
                "changes the state or the metadata",
                call ->
                    call.getTargetOwner()
                            .getPackageName()
                            .matches(".*coordinator\\.(leader\\.state|metadata.*)")
                        && (call.getTarget().getRawReturnType().isEquivalentTo(void.class)
                            || call.getName()
                                .matches("(accept|apply|start(?!Millis)|take|remove)[A-Z].*"))))
        .check(CLASSES);
    fields()
        .that()
        .areDeclaredInClassesThat()
        .resideInAPackage("..leader.state..")
        .and()
        .arePublic()
        .should()
        .beFinal()
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "coordinator",
        "cli",
        "runtime",
        "protocol",
        "ledger",
        "api",
        "benchmarks",
        "client",
        "cluster",
        "engine",
        "metering",
        "worker"
      })
  void packagesHaveNoCycle(String module) {
    slices()
        .matching("io.tallystream.(**)")
        .should()
        .beFreeOfCycles()
        .check(CLASSES.that(JavaClass.Predicates.resideInAnyPackage(toPackages(module))));
  }

  /** Every coordinator must derive the same state from the same log entries. */
  @Test
  void replicatedStateDependsOnNoOtherPartOfTheCoordinator() {
    noClasses()
        .that()
        .resideInAPackage(METADATA_PACKAGE)
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("..coordinator..")
                .and(JavaClass.Predicates.resideOutsideOfPackage(METADATA_PACKAGE)))
        .check(CLASSES);
  }

  /**
   * This list may only shrink. A new class takes the state and the functions that it needs, or is a
   * {@link Policy}, so that its test needs no clock, messenger or log.
   */
  @Test
  void onlyListedClassesUseLeaderContext() {
    List<String> users =
        CLASSES.get(LeaderContext.class).getDirectDependenciesToSelf().stream()
            .map(dependency -> dependency.getOriginClass().getName().replaceAll(".*\\.|\\$.*", ""))
            .toList();
    assertThat(users)
        .containsOnly(
            "AdmissionController",
            "BatchPlanner",
            "CommandExecutor",
            "Coordinator",
            "ForkDetector",
            "ForkResolver",
            "HealthTracker",
            "IndexGuard",
            "InventoryReconciler",
            "Leader",
            "LogCopier",
            "MapLauncher",
            "MembershipManager",
            "MemoryGuard",
            "PlanMemoryGuard",
            "PoisonSearch",
            "Publisher",
            "RegisteredHolds",
            "ReplanProposer",
            "ResendVerifier",
            "ShardAlarms",
            "ShardRegistry",
            "StartVerifier",
            "StatusReporter",
            "TimePlanner",
            "UncopiedInputMonitor",
            "WaitingSenders",
            "WorkerClocks",
            "WorkerPoller");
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
    assertThat(KnownSettings.DECLARED).containsExactlyInAnyOrderElementsOf(declaredSettings);
    assertThat(KnownSettings.DECLARED).extracting(Setting::name).doesNotHaveDuplicates();
  }

  private static String[] toPackages(String modules) {
    return Arrays.stream(modules.split(" ", -1))
        .map(module -> "io.tallystream." + module + "..")
        .toArray(String[]::new);
  }
}
