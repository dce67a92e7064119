package io.tallystream.cluster.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.JobParameters;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobVersions;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobSample;
import io.tallystream.protocol.proto.PartitionOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One JAR gives one result as version 0 and as an upgrade, and two JVMs expose one that cannot. */
class JobLoaderTest {
  private static final String JOB_TEMPLATE =
      """
    package example;
    import io.tallystream.api.data.*;
    import io.tallystream.api.job.*;
    import java.util.*;
    import java.util.function.*;
    public class PricedJob implements Job {
      static final Field KEY = Field.ofInteger("key");
      static final Field CENTS = Field.ofInteger("cents");
      static final Field FEE = Field.ofInteger("fee");
      public static class Rate implements LongSupplier {
        public long getAsLong() { return 3; }
      }
      static long readRate() {
        try (var input = PricedJob.class.getResource("tariff 1.txt").openStream()) {
          return input.read() - '0';
        } catch (java.io.IOException failure) {
          throw new AssertionError(failure);
        }
      }
      public Pipeline definePipeline(JobParameters parameters) {
        return Pipeline.readFrom(Schema.of(KEY))
            .join(LookupTable.of("fees", KEY, FEE).withDefault(FEE, 0).asOptional())
            .withLong(CENTS, row -> row.getLong(FEE) + 10L * RATE)
            .keyBy(KEY)
            .aggregate(Aggregate.sum(CENTS));
      }
    }
    """;
  private static final String LIBRARY_SOURCE =
      "package org.slf4j; public class MDC { public static long getRate() { return 3; } }";
  private static final String SERVICE_RATE =
      "ServiceLoader.load(LongSupplier.class%s).findFirst().map(LongSupplier::getAsLong).orElse(1L)";

  @TempDir Path directory;

  @Test
  void findsServicesResourcesAndBundledLibrariesInEveryVersion() throws IOException {
    for (String rate :
        List.of(
            SERVICE_RATE.formatted(""),
            SERVICE_RATE.formatted(", getClass().getClassLoader()"),
            "readRate()",
            "org.slf4j.MDC.getRate()")) {
      Path jar = buildJar(rate);
      assertThat(computeCents(jar, 0, 2)).as(rate).isEqualTo(30);
      assertThat(computeCents(jar, 1, 2)).as(rate).isEqualTo(30);
    }
  }

  @Test
  void definesEachVersionOnceForCommands() {
    JobLoader loader = new JobLoader(new JobConfig("usage-totals", Map.of(), List.of()));
    IntFunction<Object> loadPipeline =
        number ->
            loader
                .loadVersion(
                    JobVersions.createVersion(number, "usage-totals", "", JobParameters.EMPTY),
                    ByteSlice.EMPTY)
                .pipeline();
    Object first = loadPipeline.apply(1);

    assertThat(loadPipeline.apply(2)).isNotSameAs(first);
    assertThat(loadPipeline.apply(1)).isSameAs(first);
  }

  @Test
  void replaysABatchOfRelease01WithItsClassLoaders() throws IOException {
    Path jar = buildJar(SERVICE_RATE.formatted(", getClass().getClassLoader()"));

    assertThat(computeCents(jar, 0, 0)).isEqualTo(30);
    assertThat(computeCents(jar, 1, 0)).isEqualTo(10);
  }

  /** Two class loaders give a class two identity hashes, as two JVMs do. */
  @Test
  void samplesDifferOnlyIfAFunctionDependsOnItsJvm() throws IOException {
    for (String rate : List.of("3", "PricedJob.class.hashCode()")) {
      Path jar = buildJar(rate);
      CompiledJob sender = compileJob(jar);
      BatchHeader header = createHeader(jar, 0, 2);
      JobSample sample = sender.createSample(header, createRange(sender).blocks());

      assertThat(sender.isSampled(header)).isTrue();
      assertThat(sender.computeSampleDigest(sample)).isEqualTo(sample.getDigest());
      assertThat(compileJob(jar).computeSampleDigest(sample) == sample.getDigest())
          .isEqualTo(rate.equals("3"));
    }
  }

  /** A fork resolution abandons versions, and later upgrades take their numbers. */
  @Test
  void distinguishesVersionsWithEqualNumbers() throws IOException {
    CompiledJob job = compileJob(buildJar("1"));
    Path currentJar = buildJar("3");
    long abandonedCents = computeCents(job, buildJar("2"), 1, 2);
    assertThat(computeCents(job, currentJar, 1, 2))
        .isEqualTo(computeCents(currentJar, 1, 2))
        .isNotEqualTo(abandonedCents);
  }

  private static long computeCents(Path jar, int versionNumber, int planVersion)
      throws IOException {
    return computeCents(compileJob(jar), jar, versionNumber, planVersion);
  }

  private static long computeCents(CompiledJob job, Path jar, int versionNumber, int planVersion)
      throws IOException {
    job.addJar(ByteSlice.wrap(Files.readAllBytes(jar)));
    PartitionOutput output =
        new LocalRunner(job, 1)
            .runBatch(createHeader(jar, versionNumber, planVersion), List.of(createRange(job)))
            .get(0);
    Columns rows = new Columns(Schema.of(Field.ofInteger("key"), Field.ofInteger("cents")), 0);
    RowCodec.appendRows(output.getRows(), rows);
    return rows.getLong(1, 0);
  }

  private static CompiledJob compileJob(Path jar) {
    return new JobLoader(new JobConfig("example.PricedJob", Map.of(), List.of(jar))).compileJob(1);
  }

  private static BatchHeader createHeader(Path jar, int versionNumber, int planVersion)
      throws IOException {
    BatchHeader.Builder header =
        BatchHeader.newBuilder().setBatch(1).setRangeCount(1).setPlanVersion(planVersion);
    if (versionNumber > 0) {
      header.setJobVersion(
          JobVersions.createVersion(
              versionNumber,
              "example.PricedJob",
              JobCommands.computeJarHash(ByteSlice.wrap(Files.readAllBytes(jar))),
              JobParameters.EMPTY));
    }
    return header.build();
  }

  private static TestRange createRange(CompiledJob job) {
    Columns records = new Columns(job.getInputSchema(), 1);
    records.addRows(1);
    return TestRange.encodeRange(0, 1, 0, records, 1);
  }

  private Path buildJar(String rateExpression) throws IOException {
    Path root = Files.createTempDirectory(directory, "job");
    Path job =
        Files.writeString(
            root.resolve("PricedJob.java"), JOB_TEMPLATE.replace("RATE", rateExpression));
    Path library = Files.writeString(root.resolve("MDC.java"), LIBRARY_SOURCE);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-d",
                    root.toString(),
                    job.toString(),
                    library.toString()))
        .isZero();
    Files.writeString(root.resolve("example/tariff 1.txt"), "3");
    Files.writeString(
        Files.createDirectories(root.resolve("META-INF/services"))
            .resolve("java.util.function.LongSupplier"),
        "example.PricedJob$Rate");
    Path jar = root.resolveSibling(root.getFileName() + ".jar");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar));
        Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        output.putNextEntry(new JarEntry(root.relativize(file).toString()));
        Files.copy(file, output);
      }
    }
    return jar;
  }
}
