package io.tallystream.runtime.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.Stream;

/** A version 2 control group of Linux. A limit that is absent is {@link Long#MAX_VALUE}. */
public record Cgroup(Path directory) {
  /** Returns this process's group and its ancestors, whose limits all apply. */
  public static List<Cgroup> listGroups() {
    return listGroups(Path.of("/sys/fs/cgroup"), Path.of("/proc/self/cgroup"));
  }

  public static List<Cgroup> listGroups(Path root, Path membershipFile) {
    String group =
        readLines(membershipFile).stream()
            .filter(line -> line.startsWith("0::/"))
            .map(line -> line.substring("0::/".length()))
            .filter(path -> !path.startsWith(".."))
            .findFirst()
            .orElse("");
    List<Cgroup> groups = new ArrayList<>();
    for (Path directory = root.resolve(group);
        directory != null && directory.startsWith(root);
        directory = directory.getParent()) {
      groups.add(new Cgroup(directory));
    }
    return groups;
  }

  /** Returns the number at {@code fieldIndex} in the first line of {@code file}. */
  public static long readLimit(Path file, int fieldIndex) {
    return parseField(readLines(file).stream(), fieldIndex);
  }

  /**
   * The kernel throttles the group above {@code memory.high}, and kills above {@code memory.max}.
   */
  public long readMemoryLimitBytes() {
    return Math.min(
        readLimit(directory.resolve("memory.high"), 0),
        readLimit(directory.resolve("memory.max"), 0));
  }

  public long readThreadLimit() {
    return readLimit(directory.resolve("pids.max"), 0);
  }

  /** Returns the CPU quota in cores, if there is one. */
  public OptionalDouble readCoreQuota() {
    long quotaMicros = readLimit(directory.resolve("cpu.max"), 0);
    return quotaMicros == Long.MAX_VALUE
        ? OptionalDouble.empty()
        : OptionalDouble.of((double) quotaMicros / readLimit(directory.resolve("cpu.max"), 1));
  }

  /** Returns the CPU time that the group's processes have used. */
  long readUsageMicros() {
    return parseField(
        readLines(directory.resolve("cpu.stat")).stream()
            .filter(line -> line.startsWith("usage_usec ")),
        1);
  }

  private static long parseField(Stream<String> lines, int fieldIndex) {
    return lines
        .limit(1)
        .flatMap(line -> Stream.of(line.strip().split(" ", -1)).skip(fieldIndex).limit(1))
        .filter(field -> field.matches("\\d{1,18}"))
        .mapToLong(Long::parseLong)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException absent) {
      return List.of();
    }
  }
}
