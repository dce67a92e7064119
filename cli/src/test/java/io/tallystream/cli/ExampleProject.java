package io.tallystream.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A copy of {@code examples/} that Maven builds against this build's artifacts. They are installed
 * in a temporary repository, which links to the user's for everything else.
 */
final class ExampleProject {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final String VERSION = System.getProperty("tallystream.version");

  final Path directory;
  private final Path repository;

  ExampleProject(Path scratchDirectory) throws IOException {
    directory = scratchDirectory.resolve("examples");
    repository = scratchDirectory.resolve("repository");
    copySources();
    Path userRepository = Path.of(System.getProperty("tallystream.localRepository"));
    linkEntries(userRepository, repository, "io");
    linkEntries(userRepository.resolve("io"), repository.resolve("io"), "tallystream");
    installFile(ROOT.resolve("pom.xml"), "parent", "pom");
    for (String path :
        List.of(
            "api",
            "common/runtime",
            "common/table",
            "common/site-protocol",
            "common/protocol",
            "engine")) {
      String module = Path.of(path).getFileName().toString();
      installFile(ROOT.resolve(path + "/pom.xml"), module, "pom");
      installFile(
          ROOT.resolve("%s/target/tallystream-%s-%s.jar".formatted(path, module, VERSION)),
          module,
          "jar");
    }
  }

  /** Runs {@code mvn package} and returns the JAR. */
  Path buildJar(boolean runTests) {
    Tally.runProcess(
            new ProcessBuilder(
                    "mvn",
                    "-B",
                    "-q",
                    "-Dmaven.repo.local=" + repository,
                    "-DskipTests=" + !runTests,
                    "package")
                .directory(directory.toFile()))
        .requireSuccess();
    return directory.resolve("target/example-jobs.jar");
  }

  void replaceSourceText(String className, String target, String replacement) throws IOException {
    Path file = directory.resolve("src/main/java/com/example/" + className + ".java");
    String source = Files.readString(file);
    if (!source.contains(target)) {
      throw new AssertionError("%s does not contain target=%s".formatted(file, target));
    }
    Files.writeString(file, source.replace(target, replacement));
  }

  private void copySources() throws IOException {
    Path source = ROOT.resolve("examples");
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(path -> !path.startsWith(source.resolve("target"))).toList()) {
        Files.copy(file, directory.resolve(source.relativize(file)));
      }
    }
  }

  private static void linkEntries(Path source, Path target, String excludedName)
      throws IOException {
    Files.createDirectories(target);
    try (Stream<Path> entries = Files.list(source)) {
      for (Path entry : entries.filter(path -> !path.endsWith(excludedName)).toList()) {
        Files.createSymbolicLink(target.resolve(entry.getFileName()), entry);
      }
    }
  }

  private void installFile(Path file, String module, String extension) throws IOException {
    String artifactId = "tallystream-" + module;
    Path target = repository.resolve("io/tallystream").resolve(artifactId).resolve(VERSION);
    Files.copy(
        file,
        Files.createDirectories(target)
            .resolve("%s-%s.%s".formatted(artifactId, VERSION, extension)));
  }
}
