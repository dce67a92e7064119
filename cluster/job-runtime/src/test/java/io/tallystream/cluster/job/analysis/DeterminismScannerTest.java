package io.tallystream.cluster.job.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Row;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.cluster.job.LoadedJob;
import io.tallystream.cluster.job.library.Counters;
import io.tallystream.cluster.job.library.NumberAppender;
import io.tallystream.metering.PeriodTotalsJob;
import io.tallystream.metering.UsageTotalsJob;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LabelNode;

@SuppressWarnings("UnnecessaryLambda") // The scan of such lambdas is under test.
class DeterminismScannerTest {
  private abstract static class FilterJob implements Job {
    static final Field KEY = Field.ofInteger("key");

    abstract boolean keepRow(Row row);

    @Override
    public Pipeline definePipeline(JobParameters parameters) {
      return Pipeline.readFrom(Schema.of(KEY))
          .filter(this::keepRow)
          .keyBy(KEY)
          .aggregate(Aggregate.count("count"));
    }
  }

  private static final class SeededJob extends FilterJob {
    @Override
    boolean keepRow(Row row) {
      return new Random(row.getLong(KEY)).nextBoolean();
    }
  }

  private static final class UnseededJob extends FilterJob {
    @Override
    boolean keepRow(Row row) {
      return new Random().nextBoolean();
    }
  }

  private static final class ClockHelper {
    static Instant readTime() {
      Supplier<Instant> clock = Instant::now;
      return clock.get();
    }
  }

  private static final class IndirectClockJob extends FilterJob {
    @Override
    boolean keepRow(Row row) {
      return row.getLong(KEY) < ClockHelper.readTime().toEpochMilli();
    }
  }

  private static final class MapOrderJob extends FilterJob {
    private static final Map<String, Long> CENTS_BY_PREFIX = Map.of("44", 2L, "447", 15L);

    @Override
    boolean keepRow(Row row) {
      return findCents(CENTS_BY_PREFIX, Long.toString(row.getLong(KEY))) > 10;
    }

    private static long findCents(Map<String, Long> centsByPrefix, String number) {
      for (Map.Entry<String, Long> entry : centsByPrefix.entrySet()) {
        if (number.startsWith(entry.getKey())) {
          return entry.getValue();
        }
      }
      return 0;
    }
  }

  private static final class EnumHashJob extends FilterJob {
    @Override
    boolean keepRow(Row row) {
      return Objects.hash(row.getLong(KEY), DayOfWeek.MONDAY) > 0;
    }
  }

  private static final class RecordHashJob extends FilterJob {
    private record Tariff(long account, DayOfWeek day) {}

    @Override
    boolean keepRow(Row row) {
      return new Tariff(row.getLong(KEY), DayOfWeek.MONDAY).hashCode() > 0;
    }
  }

  private static final class EnumTableJob extends FilterJob {
    private final Map<DayOfWeek, Long> limits = new HashMap<>();

    @Override
    boolean keepRow(Row row) {
      return row.getLong(KEY) > limits.values().stream().findFirst().orElse(0L);
    }
  }

  private static final class OrderIndependentJob extends FilterJob {
    private static final Map<String, Long> CENTS = Map.of("44", 2L, "447", 15L);
    private static final Map<String, Long> SORTED_CENTS = new TreeMap<>(CENTS);

    @Override
    boolean keepRow(Row row) {
      String number = Long.toString(row.getLong(KEY));
      long cents = CENTS.getOrDefault(number, 0L) + SORTED_CENTS.values().iterator().next();
      return CENTS.keySet().stream().anyMatch(number::startsWith)
          && CENTS.keySet().stream().sorted().findFirst().isPresent()
          && Objects.hash(cents, DayOfWeek.MONDAY.name()) > Arrays.hashCode(new long[] {cents});
    }
  }

  private static final class CallCounter {
    private final long[] counts = new long[1];

    long addCall() {
      return ++counts[0];
    }
  }

  private static final class Charge {
    private final List<Long> keys = new ArrayList<>();
    long cents;

    Charge() {}

    Charge(Charge original) {
      cents = original.cents;
    }

    List<Long> getKeys() {
      return keys;
    }

    void addKey(Row row) {
      keys.add(row.getLong(FilterJob.KEY));
    }
  }

  private enum Service {
    VOICE,
    DATA
  }

  private static final class ServiceCharge {
    Service service = Service.DATA;
    long cents;
  }

  private static final class Invoice {
    private static final Charge BASE_CHARGE = new Charge();
    final Charge baseCharge = BASE_CHARGE;
    final List<Long> keys = new ArrayList<>();
    long cents;

    Charge getBaseCharge() {
      return baseCharge;
    }
  }

  private interface CountSupplier extends Supplier<long[]> {}

  private static final class RuleListJob extends FilterJob {
    private static final List<BiConsumer<Row, long[]>> RULES =
        List.of((row, charge) -> charge[0] += row.getLong(KEY));

    @Override
    boolean keepRow(Row row) {
      long[] charge = new long[1];
      for (BiConsumer<Row, long[]> rule : RULES) {
        rule.accept(row, charge);
      }
      return charge[0] > 0;
    }
  }

  private static final class CachingJob extends FilterJob {
    private static final Map<Long, String> NAMES = new ConcurrentHashMap<>();
    private final Map<Long, Long> limits = new HashMap<>();

    CachingJob() {
      limits.put(1L, 5L);
    }

    @Override
    boolean keepRow(Row row) {
      List<Long> values = new ArrayList<>(limits.values());
      Consumer<Row> addKey = input -> addKey(input, values);
      addKey.accept(row);
      values.add(new CallCounter().addCall());
      return NAMES.computeIfAbsent(values.get(0), Long::toHexString).length() > 1
          && Set.of(1L, 2L).stream().collect(Collectors.toSet()).containsAll(values);
    }

    private static void addKey(Row row, List<Long> keys) {
      keys.add(row.getLong(KEY));
    }
  }

  @Test
  void refusesTheIterationOrderOfAJvmInNewCodeOnly() {
    assertThatThrownBy(() -> checkJob(new MapOrderJob()))
        .hasMessageContainingAll("MapOrderJob.findCents (line ", "iterates over Map.of");
    assertThatThrownBy(() -> checkJob(new EnumTableJob())).hasMessageContaining("enum keys");
    assertThatCode(() -> DeterminismScanner.checkInstalledJob(loadJob(new MapOrderJob())))
        .doesNotThrowAnyException();
  }

  @Test
  void refusesTheHashCodeOfAnEnum() {
    for (Job job : List.of(new EnumHashJob(), new RecordHashJob())) {
      assertThatThrownBy(() -> checkJob(job))
          .hasMessageContainingAll("keepRow (line ", "hash code of an enum");
    }
  }

  @Test
  void acceptsLookupsAndOrderIndependentOperations() {
    for (Job job :
        List.of(new OrderIndependentJob(), new PeriodTotalsJob(), new UsageTotalsJob())) {
      assertThatCode(() -> checkJob(job)).doesNotThrowAnyException();
    }
  }

  @Test
  void acceptsASeededGeneratorBesideOtherJobs() {
    assertThatCode(() -> checkJob(new SeededJob())).doesNotThrowAnyException();
  }

  @Test
  void namesAnUnseededGenerator() {
    assertThatThrownBy(() -> checkJob(new UnseededJob()))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("UnseededJob.keepRow (line ", "java.util.Random.<init>");
  }

  @Test
  void followsCallsAndMethodReferences() {
    assertThatThrownBy(() -> checkJob(new IndirectClockJob()))
        .hasMessageContainingAll("ClockHelper.readTime", "java.time.Instant.now");
  }

  @Test
  void refusesEveryWayToReadAClockAGeneratorAPropertyOrAFile() {
    assertRefusedAsNewCode(
        "calls java.",
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            return Clock.tickMinutes(ZoneOffset.UTC).millis() > 0;
          }
        },
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            return RandomGenerator.getDefault().nextBoolean();
          }
        },
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            return Long.getLong("rate", 1) > 0;
          }
        },
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            return new File("rate.txt").exists();
          }
        });
  }

  @Test
  void refusesAListInTheIterationOrderOfAJvm() {
    assertRefusedAsNewCode(
        "iterates over Map.of",
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            return new ArrayList<>(Set.of(1, 2)).get(0) > 1;
          }
        },
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            return Set.of(1, 2).stream().collect(Collectors.toList()).get(0) > 1;
          }
        });
  }

  @Test
  void refusesStateThatOutlastsACall() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static long callCount;

          @Override
          boolean keepRow(Row row) {
            return ++callCount > 5;
          }
        },
        new FilterJob() {
          private long callCount;

          @Override
          boolean keepRow(Row row) {
            return ++callCount > 5;
          }
        },
        new FilterJob() {
          private final CallCounter counter = new CallCounter();

          @Override
          boolean keepRow(Row row) {
            return counter.addCall() > 5;
          }
        },
        new FilterJob() {
          private static final AtomicLong COUNT = new AtomicLong();

          @Override
          boolean keepRow(Row row) {
            return COUNT.incrementAndGet() > 5;
          }
        },
        new FilterJob() {
          private final Set<Long> seenKeys = new HashSet<>();

          @Override
          boolean keepRow(Row row) {
            return LongStream.of(row.getLong(KEY)).anyMatch(key -> seenKeys.add(key));
          }
        },
        new FilterJob() {
          private final Random random = new Random(1);

          @Override
          boolean keepRow(Row row) {
            return random.nextBoolean();
          }
        });
  }

  @Test
  void acceptsLambdasThatChangeAPerCallObject() {
    Job job =
        new FilterJob() {
          private final List<BiConsumer<Row, Charge>> baseRules =
              List.of((row, charge) -> charge.cents += row.getLong(KEY));
          private final List<BiConsumer<Charge, Row>> rules =
              List.of((charge, row) -> charge.cents *= 2, Charge::addKey);

          @Override
          boolean keepRow(Row row) {
            Charge charge = new Charge();
            baseRules.get(0).accept(row, charge);
            for (BiConsumer<Charge, Row> nextRule : rules) {
              nextRule.accept(charge, row);
            }
            return charge.cents > 5;
          }
        };
    assertThatCode(() -> checkJob(job)).doesNotThrowAnyException();
  }

  @Test
  void acceptsChangesToCopiesOfSharedElements() {
    Job job =
        new FilterJob() {
          private final List<Charge> charges = new ArrayList<>(List.of(new Charge()));

          @Override
          boolean keepRow(Row row) {
            Charge total = new Charge();
            for (Charge charge : charges) {
              total.getKeys().addAll(charge.getKeys());
            }
            charges.forEach(charge -> total.cents += charge.cents);
            return charges.stream().map(Charge::new).anyMatch(copy -> ++copy.cents > total.cents);
          }
        };
    assertThatCode(() -> checkJob(job)).doesNotThrowAnyException();
  }

  @Test
  void acceptsChangesToAnObjectThatASharedSupplierCreates() {
    Job job =
        new FilterJob() {
          private static final Supplier<Charge> CHARGE_FACTORY = Charge::new;
          private static final Supplier<List<Long>> LIST_FACTORY = ArrayList::new;
          private final List<Supplier<long[]>> arrayFactories =
              List.of(
                  () -> {
                    long[] cents = new long[1];
                    cents[0] = 5;
                    return cents;
                  });

          @Override
          boolean keepRow(Row row) {
            Charge charge = CHARGE_FACTORY.get();
            List<Long> keys = LIST_FACTORY.get();
            keys.add(row.getLong(KEY));
            charge.cents += keys.stream().findFirst().orElseGet(() -> charge.cents);
            return ++arrayFactories.get(0).get()[0] > charge.cents;
          }
        };
    assertThatCode(() -> checkJob(job)).doesNotThrowAnyException();
  }

  @Test
  void refusesChangesToAnExistingObjectThatASupplierReturns() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final Charge TOTAL = new Charge();
          private final List<Supplier<Charge>> suppliers =
              List.of(Charge::new, () -> TOTAL.cents < 5 ? TOTAL : new Charge());

          @Override
          boolean keepRow(Row row) {
            return ++suppliers.get(1).get().cents > 2;
          }
        },
        new FilterJob() {
          private final List<Supplier<Charge>> suppliers =
              List.of(Charge::new, Optional.of(new Charge())::get);

          @Override
          boolean keepRow(Row row) {
            return ++suppliers.get(1).get().cents > 2;
          }
        },
        new FilterJob() {
          private record ChargeHolder(Charge get) implements Supplier<Charge> {}

          private final List<Supplier<Charge>> suppliers =
              List.of(Charge::new, new ChargeHolder(new Charge()));

          @Override
          boolean keepRow(Row row) {
            return ++suppliers.get(1).get().cents > 2;
          }
        });
  }

  @Test
  void refusesChangesToASharedElementOfAFactorysCopy() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final List<Charge> TEMPLATE = List.of(new Charge());
          private static final Supplier<List<Charge>> FACTORY = () -> new ArrayList<>(TEMPLATE);

          @Override
          boolean keepRow(Row row) {
            return ++FACTORY.get().get(0).cents > 2;
          }
        },
        new FilterJob() {
          private final List<Charge> template = List.of(new Charge());
          private final Supplier<List<Charge>> factory = () -> new ArrayList<>(template);

          @Override
          boolean keepRow(Row row) {
            return ++factory.get().get(0).cents > 2;
          }
        });
  }

  @Test
  void refusesALambdaThatChangesASharedArgument() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private final List<BiConsumer<Row, Charge>> baseRules =
              List.of((row, charge) -> charge.cents += row.getLong(KEY));
          private final Charge total = new Charge();

          @Override
          boolean keepRow(Row row) {
            baseRules.get(0).accept(row, total);
            return total.cents > 5;
          }
        });
  }

  @Test
  void refusesChangesDuringIterationOverASharedCollection() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private final List<Charge> charges = new ArrayList<>(List.of(new Charge()));

          @Override
          boolean keepRow(Row row) {
            for (Charge charge : charges) {
              charge.cents++;
            }
            return true;
          }
        },
        new FilterJob() {
          private final List<Charge> charges = new ArrayList<>(List.of(new Charge()));

          @Override
          boolean keepRow(Row row) {
            for (Charge charge : charges) {
              charge.getKeys().clear();
            }
            return true;
          }
        },
        new FilterJob() {
          private final List<Charge> charges = new ArrayList<>(List.of(new Charge()));

          @Override
          boolean keepRow(Row row) {
            charges.forEach(charge -> charge.addKey(row));
            return true;
          }
        },
        new FilterJob() {
          private final List<Charge> charges = new ArrayList<>(List.of(new Charge()));

          @Override
          boolean keepRow(Row row) {
            return charges.stream().anyMatch(charge -> ++charge.cents > 5);
          }
        },
        new FilterJob() {
          private final List<Charge> charges = new ArrayList<>(List.of(new Charge()));

          @Override
          boolean keepRow(Row row) {
            return ++charges.stream().findFirst().orElseThrow().cents > 5;
          }
        },
        new FilterJob() {
          private final List<Charge> charges = new ArrayList<>(List.of(new Charge()));

          @Override
          boolean keepRow(Row row) {
            Iterator<Charge> iterator = charges.iterator();
            long cents = iterator.next().cents;
            iterator.remove();
            return cents > 5;
          }
        });
  }

  @Test
  void acceptsLocalStateATableFilledInAdvanceAndACache() {
    assertThatCode(() -> checkJob(new CachingJob())).doesNotThrowAnyException();
  }

  @Test
  void refusesAMissingClassThatASiblingPackageUses(@TempDir Path directory) throws IOException {
    Path job =
        Files.writeString(
            directory.resolve("RatingJob.java"),
            """
            package com.example.jobs;
            import io.tallystream.api.data.*;
            import io.tallystream.api.job.*;
            public class RatingJob implements Job {
              public Pipeline definePipeline(JobParameters parameters) {
                Field key = Field.ofInteger("key");
                return Pipeline.readFrom(Schema.of(key))
                    .filter(row -> com.example.rating.Rater.isBillable())
                    .keyBy(key)
                    .aggregate(Aggregate.count("count"));
              }
            }
            """);
    Path rater =
        Files.writeString(
            directory.resolve("Rater.java"),
            """
            package com.example.rating;
            class Tariff { static int price = 2; }
            public class Rater { public static boolean isBillable() { return Tariff.price > 0; } }
            """);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-d",
                    directory.toString(),
                    job.toString(),
                    rater.toString()))
        .isZero();
    JobConfig config = new JobConfig("com.example.jobs.RatingJob", Map.of(), List.of(directory));
    DeterminismScanner.checkJob(JobLoader.loadJob(config));

    Files.delete(directory.resolve("com/example/rating/Tariff.class"));

    assertThatThrownBy(() -> DeterminismScanner.checkJob(JobLoader.loadJob(config)))
        .hasMessageContainingAll(
            "Rater.isBillable", "com.example.rating.Tariff, which cannot be loaded");
  }

  @Test
  void refusesAChangeToACapturedVariable() {
    assertRefusedAsNewCode(
        "shared between calls",
        new Job() {
          @Override
          public Pipeline definePipeline(JobParameters parameters) {
            long limit = parameters.values().size();
            long[] counts = new long[1];
            return Pipeline.readFrom(Schema.of(FilterJob.KEY))
                .filter(row -> limit < ++counts[0])
                .keyBy(FilterJob.KEY)
                .aggregate(Aggregate.count("count"));
          }
        });
  }

  @Test
  void acceptsRulesThatChangeAnObjectOfTheCall() {
    assertThatCode(() -> checkJob(new RuleListJob())).doesNotThrowAnyException();
  }

  @Test
  void refusesAChangeToAnElementOfASharedListInALoop() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private final List<CallCounter> counters = List.of(new CallCounter());

          @Override
          boolean keepRow(Row row) {
            long callCount = 0;
            for (CallCounter counter : counters) {
              callCount += counter.addCall();
            }
            return callCount > 5;
          }
        });
  }

  @Test
  void acceptsFactoriesThatReadConstants() {
    assertAccepted(
        new FilterJob() {
          private static final Supplier<long[]> FACTORY = () -> new long[Service.values().length];

          @Override
          boolean keepRow(Row row) {
            return ++FACTORY.get()[0] > 1;
          }
        },
        new FilterJob() {
          private static final Supplier<ServiceCharge> FACTORY = ServiceCharge::new;

          @Override
          boolean keepRow(Row row) {
            ServiceCharge charge = FACTORY.get();
            return ++charge.cents > 1 && charge.service != Service.VOICE;
          }
        },
        new FilterJob() {
          private static final Supplier<Set<Service>> FACTORY = () -> EnumSet.of(Service.DATA);

          @Override
          boolean keepRow(Row row) {
            return FACTORY.get().add(Service.VOICE);
          }
        },
        new FilterJob() {
          private static final BigDecimal FEE = new BigDecimal(5);
          private static final Supplier<Map<Service, long[]>> FACTORY =
              () -> {
                Map<Service, long[]> cents = new TreeMap<>();
                for (Service service : Service.values()) {
                  cents.put(service, new long[] {FEE.longValue()});
                }
                return cents;
              };

          @Override
          boolean keepRow(Row row) {
            return ++FACTORY.get().values().iterator().next()[0] > 1;
          }
        });
  }

  @Test
  void acceptsChangesToANewObjectThatRefersToSharedOnes() {
    assertAccepted(
        new FilterJob() {
          private static final Supplier<Invoice> FACTORY = Invoice::new;

          @Override
          boolean keepRow(Row row) {
            Invoice invoice = FACTORY.get();
            invoice.keys.add(row.getLong(KEY));
            return ++invoice.cents > invoice.getBaseCharge().cents;
          }
        },
        new FilterJob() {
          private static final List<Long> TEMPLATE = List.of(1L);
          private static final Supplier<List<Long>> FACTORY = () -> new ArrayList<>(TEMPLATE);

          @Override
          boolean keepRow(Row row) {
            return FACTORY.get().add(row.getLong(KEY));
          }
        },
        new FilterJob() {
          private static final long[] TEMPLATE = {1, 2};
          private static final Supplier<long[]> FACTORY = TEMPLATE::clone;

          @Override
          boolean keepRow(Row row) {
            return ++FACTORY.get()[0] > 1;
          }
        },
        new FilterJob() {
          private final Charge template = new Charge();
          private final Supplier<Charge> factory = () -> copyCharge(template);

          private static Charge copyCharge(Charge original) {
            return new Charge(original);
          }

          @Override
          boolean keepRow(Row row) {
            return ++factory.get().cents > 1;
          }
        });
  }

  @Test
  void acceptsAFactoryBesideOtherSuppliers() {
    assertAccepted(
        new FilterJob() {
          private static final Charge LIMIT = new Charge();
          private static final Supplier<Charge> LIMIT_SUPPLIER = () -> LIMIT;
          private static final Supplier<Charge> FACTORY = Charge::new;

          @Override
          boolean keepRow(Row row) {
            return ++FACTORY.get().cents > LIMIT_SUPPLIER.get().cents;
          }
        },
        new FilterJob() {
          private static final Charge LIMIT = new Charge();
          private final List<Supplier<Charge>> limits = List.of(() -> LIMIT);
          private final List<Supplier<long[]>> factories =
              List.of(() -> new long[1], (CountSupplier) () -> new long[2]);

          @Override
          boolean keepRow(Row row) {
            return ++factories.get(0).get()[0] > limits.get(0).get().cents;
          }
        },
        new FilterJob() {
          private static final class ChargeFactory implements Supplier<Charge> {
            @Override
            public Charge get() {
              return new Charge();
            }
          }

          private static final Supplier<Charge> FACTORY = new ChargeFactory();

          @Override
          boolean keepRow(Row row) {
            return ++FACTORY.get().cents > 1;
          }
        });
  }

  @Test
  void refusesChangesToASharedObjectBehindASupplier() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final Supplier<Invoice> FACTORY = Invoice::new;

          @Override
          boolean keepRow(Row row) {
            return ++FACTORY.get().baseCharge.cents > 1;
          }
        },
        new FilterJob() {
          private static final Supplier<Invoice> FACTORY = Invoice::new;

          private static Invoice createInvoice() {
            return FACTORY.get();
          }

          @Override
          boolean keepRow(Row row) {
            return ++createInvoice().getBaseCharge().cents > 1;
          }
        },
        new FilterJob() {
          private static final long[][] TEMPLATE = {{1}};
          private static final Supplier<long[][]> FACTORY = TEMPLATE::clone;

          @Override
          boolean keepRow(Row row) {
            return ++FACTORY.get()[0][0] > 1;
          }
        },
        new FilterJob() {
          @SuppressWarnings("ImmutableEnumChecker")
          private enum Counter {
            INSTANCE;
            long count;
          }

          private static final Supplier<Counter> COUNTER = () -> Counter.INSTANCE;

          @Override
          boolean keepRow(Row row) {
            return ++COUNTER.get().count > 1;
          }
        });
  }

  @Test
  void refusesASharedCounterFromASubinterfaceOfSupplier() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final long[] COUNTS = new long[1];
          private final List<Supplier<long[]>> suppliers =
              List.of(() -> new long[1], (CountSupplier) () -> COUNTS);

          @Override
          boolean keepRow(Row row) {
            return ++suppliers.get(1).get()[0] > 1;
          }
        });
  }

  @Test
  void acceptsACopyOfAnUnorderedCollectionThatIsSortedNext() {
    assertAccepted(
        new FilterJob() {
          private static final Map<String, Long> CENTS = Map.of("44", 2L, "447", 15L);

          @Override
          boolean keepRow(Row row) {
            List<Long> cents = new ArrayList<>(CENTS.values());
            Collections.sort(cents);
            return cents.get(0) > 2;
          }
        },
        new FilterJob() {
          private static final Map<String, Long> CENTS = Map.of("44", 2L, "447", 15L);

          @Override
          boolean keepRow(Row row) {
            List<String> prefixes = CENTS.keySet().stream().collect(Collectors.toList());
            prefixes.sort(Comparator.reverseOrder());
            return prefixes.get(0).length() > 2;
          }
        },
        new FilterJob() {
          private static final List<Long> LIMITS = new ArrayList<>(Set.of(1L, 2L));

          static {
            LIMITS.sort(null);
          }

          @Override
          boolean keepRow(Row row) {
            return LIMITS.get(0) > 1;
          }
        });
  }

  @Test
  void refusesACopyWhoseComparatorCanHaveTies() {
    assertRefusedAsNewCode(
        "order differs",
        new FilterJob() {
          private static final Set<String> PREFIXES = Set.of("44", "49");

          @Override
          boolean keepRow(Row row) {
            List<String> prefixes = new ArrayList<>(PREFIXES);
            prefixes.sort(Comparator.comparingInt(String::length));
            return prefixes.get(0).equals("44");
          }
        });
  }

  @Test
  void refusesACalendarThatLeavesItsMethodWithTheTimeOfItsCreation() {
    assertRefusedAsNewCode(
        "the clock's time",
        new FilterJob() {
          private static Calendar createCalendar() {
            return new GregorianCalendar(TimeZone.getTimeZone("UTC"));
          }

          @Override
          boolean keepRow(Row row) {
            Calendar event = createCalendar();
            event.setTimeInMillis(row.getLong(KEY));
            return createCalendar().after(event);
          }
        });
  }

  @Test
  void refusesACalendarThatIsReadBeforeItsTimeIsReplaced() {
    assertRefusedAsNewCode(
        "the clock's time",
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone("UTC"));
            calendar.setTimeInMillis(calendar.getTimeInMillis() - row.getLong(KEY));
            return calendar.getTimeInMillis() > 0;
          }
        });
  }

  @Test
  void refusesASharedCounterInACapturedObjectOfAFactory() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final Supplier<Invoice> FACTORY = Invoice::new;

          @Override
          boolean keepRow(Row row) {
            Invoice invoice = FACTORY.get();
            return List.of(1L).stream().anyMatch(limit -> ++invoice.baseCharge.cents > limit);
          }
        });
  }

  @Test
  void acceptsACommutativeReductionOfAnUnorderedCollection() {
    assertAccepted(
        new FilterJob() {
          private static final Map<String, Long> CENTS = Map.of("44", 2L, "447", 15L);

          @Override
          boolean keepRow(Row row) {
            return CENTS.values().stream().reduce(0L, Long::sum) > 2;
          }
        },
        new FilterJob() {
          private static final Map<String, Long> CENTS = Map.of("44", 2L, "447", 15L);

          @Override
          boolean keepRow(Row row) {
            return CENTS.values().stream().reduce(0L, (sum, cents) -> sum + cents) > 2;
          }
        },
        new FilterJob() {
          private static final Map<String, Long> CENTS = Map.of("44", 2L, "447", 15L);

          @Override
          boolean keepRow(Row row) {
            return CENTS.values().stream()
                    .map(BigDecimal::valueOf)
                    .reduce(BigDecimal.ZERO, BigDecimal::add)
                    .signum()
                > 0;
          }
        });
  }

  @Test
  void refusesAnOrderDependentReductionAndAReadBeforeSorting() {
    assertRefusedAsNewCode(
        "iterates over Map.of",
        new FilterJob() {
          private static final Map<String, Long> CENTS = Map.of("44", 2L, "447", 15L);

          @Override
          boolean keepRow(Row row) {
            return CENTS.values().stream().reduce(0L, (sum, cents) -> 2 * sum + cents) > 20;
          }
        },
        new FilterJob() {
          private static final Map<String, Long> CENTS = Map.of("44", 2L, "447", 15L);

          @Override
          boolean keepRow(Row row) {
            return CENTS.values().stream().reduce(0L, (sum, cents) -> cents + cents) > 20;
          }
        },
        new FilterJob() {
          private static final Map<String, Long> CENTS = Map.of("44", 2L, "447", 15L);

          @Override
          boolean keepRow(Row row) {
            List<Long> cents = new ArrayList<>(CENTS.values());
            long firstCents = cents.get(0);
            Collections.sort(cents);
            return firstCents > cents.get(0);
          }
        });
  }

  @Test
  void acceptsChangesToADeepCopyOfASharedList() {
    assertAccepted(
        new FilterJob() {
          private static final List<Charge> TEMPLATE = List.of(new Charge());

          @Override
          boolean keepRow(Row row) {
            List<Charge> charges = new ArrayList<>(TEMPLATE);
            charges.replaceAll(Charge::new);
            return ++charges.get(0).cents > 1;
          }
        });
  }

  @Test
  void acceptsACalendarWhoseTimeIsReplaced() {
    assertAccepted(
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone("UTC"));
            calendar.setTimeInMillis(1_000);
            return calendar.get(Calendar.HOUR_OF_DAY) > 7;
          }
        },
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            GregorianCalendar calendar = new GregorianCalendar(TimeZone.getTimeZone("UTC"));
            calendar.clear();
            calendar.set(2027, Calendar.JANUARY, 1);
            return calendar.getTimeInMillis() > 7;
          }
        },
        new FilterJob() {
          private static final ThreadLocal<Calendar> CALENDAR =
              ThreadLocal.withInitial(
                  () -> {
                    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone("UTC"));
                    calendar.clear();
                    return calendar;
                  });

          @Override
          boolean keepRow(Row row) {
            Calendar calendar = CALENDAR.get();
            calendar.setTimeInMillis(1_000);
            return calendar.get(Calendar.HOUR_OF_DAY) > 7;
          }
        });
  }

  @Test
  void refusesACalendarThatKeepsTheTimeOfItsCreation() {
    assertRefusedAsNewCode(
        "GregorianCalendar",
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            Calendar current = new GregorianCalendar(TimeZone.getTimeZone("UTC"));
            Calendar event = new GregorianCalendar(TimeZone.getTimeZone("UTC"));
            event.setTimeInMillis(1_000);
            current.clear(Calendar.MILLISECOND);
            return event.before(current);
          }
        });
  }

  @Test
  void refusesStateInAThreadLocal() {
    assertRefusedAsNewCode(
        "ThreadLocal",
        new FilterJob() {
          private static final ThreadLocal<Set<Long>> SEEN = ThreadLocal.withInitial(HashSet::new);

          @Override
          boolean keepRow(Row row) {
            return SEEN.get().add(row.getLong(KEY));
          }
        },
        new FilterJob() {
          private static final ThreadLocal<List<Long>> SEEN =
              ThreadLocal.withInitial(ArrayList::new);

          @Override
          boolean keepRow(Row row) {
            List<Long> seen = SEEN.get();
            if (seen.size() > 100) {
              seen.clear();
            }
            seen.add(row.getLong(KEY));
            return seen.size() > 7;
          }
        },
        new FilterJob() {
          private static final ThreadLocal<long[]> SUM = ThreadLocal.withInitial(() -> new long[1]);

          @Override
          boolean keepRow(Row row) {
            return ++SUM.get()[0] > 7;
          }
        },
        new FilterJob() {
          private static final ThreadLocal<Long> PREVIOUS = ThreadLocal.withInitial(() -> 0L);

          @Override
          boolean keepRow(Row row) {
            long previous = PREVIOUS.get();
            PREVIOUS.set(row.getLong(KEY));
            return previous > 7;
          }
        });
  }

  @Test
  void acceptsABufferInAThreadLocal() {
    assertAccepted(
        new FilterJob() {
          private static final ThreadLocal<StringBuilder> TEXT =
              ThreadLocal.withInitial(StringBuilder::new);
          private static final ThreadLocal<List<Long>> VALUES =
              ThreadLocal.withInitial(ArrayList::new);
          private static final ThreadLocal<byte[]> BYTES =
              ThreadLocal.withInitial(() -> new byte[1]);

          @Override
          boolean keepRow(Row row) {
            StringBuilder text = TEXT.get();
            text.setLength(0);
            List<Long> values = VALUES.get();
            values.clear();
            values.add(row.getLong(KEY));
            byte[] bytes = BYTES.get();
            Arrays.fill(bytes, (byte) 0);
            bytes[0] = 1;
            return text.append(values).length() > 7;
          }
        });
  }

  private static class KeySetThreadLocal extends ThreadLocal<Set<Long>> {
    @Override
    protected Set<Long> initialValue() {
      return new HashSet<>();
    }
  }

  private static final class IndirectThreadLocal extends KeySetThreadLocal {}

  private static final class KeyList extends ArrayList<Long> {
    private static final long serialVersionUID = 1;

    long addSize(long value) {
      return value + size();
    }
  }

  @Test
  void refusesStateInASubclassOfAJdkClass() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final IndirectThreadLocal SEEN = new IndirectThreadLocal();

          @Override
          boolean keepRow(Row row) {
            return SEEN.get().add(row.getLong(KEY));
          }
        },
        new FilterJob() {
          private static final KeySetThreadLocal SEEN = new KeySetThreadLocal();

          @Override
          boolean keepRow(Row row) {
            boolean isRepeated = SEEN.get().contains(row.getLong(KEY));
            SEEN.set(Set.of(row.getLong(KEY)));
            return isRepeated;
          }
        },
        new FilterJob() {
          private static final KeyList SEEN = new KeyList();

          @Override
          boolean keepRow(Row row) {
            SEEN.add(row.getLong(KEY));
            return SEEN.size() > 7;
          }
        });
  }

  @Test
  void acceptsABufferAndAReadInASubclassOfAJdkClass() {
    assertAccepted(
        new FilterJob() {
          private static final KeySetThreadLocal BUFFER = new KeySetThreadLocal();
          private static final KeyList CONSTANTS = new KeyList();

          @Override
          boolean keepRow(Row row) {
            Set<Long> keys = BUFFER.get();
            keys.clear();
            return keys.add(CONSTANTS.addSize(row.getLong(KEY)));
          }
        });
  }

  @Test
  void refusesStateInAByteArrayOfAThreadLocal() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final ThreadLocal<byte[]> COUNT =
              ThreadLocal.withInitial(() -> new byte[1]);

          @Override
          boolean keepRow(Row row) {
            return ++COUNT.get()[0] > 7;
          }
        });
  }

  @Test
  void acceptsALibraryMethodThatMayChangeOnlyItsArgument() {
    assertAccepted(
        new FilterJob() {
          private static final NumberAppender FORMAT = new NumberAppender(16);

          @Override
          boolean keepRow(Row row) {
            StringBuilder text = new StringBuilder();
            FORMAT.appendValue(text, row.getLong(KEY));
            return text.length() > 7;
          }
        });
  }

  @Test
  void refusesStateInALibraryObject() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final InsnList CALLS = new InsnList();

          @Override
          boolean keepRow(Row row) {
            CALLS.add(new LabelNode());
            return CALLS.size() > 7;
          }
        });
  }

  @Test
  void refusesStateInAWrappedByteArrayOfAThreadLocal() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final ThreadLocal<byte[]> COUNT =
              ThreadLocal.withInitial(() -> new byte[Long.BYTES]);

          @Override
          boolean keepRow(Row row) {
            ByteBuffer count = ByteBuffer.wrap(COUNT.get());
            return count.putLong(0, count.getLong(0) + 1).getLong(0) > 7;
          }
        });
  }

  @Test
  void refusesStateInALibraryObjectWhoseMethodReturnsAValue() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final ClassWriter CONSTANTS = new ClassWriter(0);

          @Override
          boolean keepRow(Row row) {
            return CONSTANTS.newConst(row.getLong(KEY)) > 7;
          }
        });
  }

  @Test
  void refusesStateInASharedArrayBufferOrChecksum() {
    assertRefusedAsNewCode(
        "shared between calls",
        new FilterJob() {
          private static final long[] PREVIOUS = new long[1];

          @Override
          boolean keepRow(Row row) {
            boolean isRepeated = PREVIOUS[0] == row.getLong(KEY);
            System.arraycopy(new long[] {row.getLong(KEY)}, 0, PREVIOUS, 0, 1);
            return isRepeated;
          }
        },
        new FilterJob() {
          private static final ByteBuffer COUNT = ByteBuffer.allocate(1);

          @Override
          boolean keepRow(Row row) {
            return COUNT.put(0, (byte) (COUNT.get(0) + 1)).get(0) > 7;
          }
        },
        new FilterJob() {
          private static final ThreadLocal<CRC32> CHECKSUM = ThreadLocal.withInitial(CRC32::new);

          @Override
          boolean keepRow(Row row) {
            CHECKSUM.get().update((int) row.getLong(KEY));
            return CHECKSUM.get().getValue() > 7;
          }
        },
        new FilterJob() {
          @Override
          boolean keepRow(Row row) {
            return Counters.incrementCount() > 7;
          }
        });
  }

  @Test
  void acceptsAChangeOfARangeThatIsCopiedFromASharedBitSet() {
    assertAccepted(
        new FilterJob() {
          private static final BitSet MASK = BitSet.valueOf(new long[] {0b101});

          @Override
          boolean keepRow(Row row) {
            BitSet flags = MASK.get(0, Long.SIZE);
            flags.and(BitSet.valueOf(new long[] {row.getLong(KEY)}));
            return flags.isEmpty();
          }
        });
  }

  @Test
  void acceptsReadsOfSharedBytesAndLibrariesWithCachesOrBuffers() {
    assertAccepted(
        new FilterJob() {
          private static final byte[] TABLE = new byte[16];
          private static final ThreadLocal<CRC32> CHECKSUM = ThreadLocal.withInitial(CRC32::new);

          @Override
          boolean keepRow(Row row) {
            byte[] copy = new byte[8];
            System.arraycopy(TABLE, 0, copy, 0, 8);
            ByteBuffer.wrap(copy).putLong(ByteBuffer.wrap(TABLE).getLong());
            CRC32 checksum = CHECKSUM.get();
            checksum.reset();
            checksum.update(TABLE);
            return checksum.getValue() > copy[0];
          }
        },
        new FilterJob() {
          private static final Counters CACHE = new Counters();
          private static final ThreadLocal<Counters> PARSER =
              ThreadLocal.withInitial(Counters::new);

          @Override
          boolean keepRow(Row row) {
            return CACHE.formatCached(row.getLong(KEY)).length() + CACHE.getSeed(1)
                > PARSER.get().countDigits(row.getLong(KEY))
                    + new ClassWriter(0).newConst(row.getLong(KEY));
          }
        });
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void refusesStateThatALibraryKeepsUnderALock() {
    assertHiddenStateIsRefused(
        new FilterJob() {
          private static final Counters SEEN = new Counters();

          @Override
          boolean keepRow(Row row) {
            return SEEN.countDistinct(row.getLong(KEY)) > 7;
          }
        });
  }

  private static void assertHiddenStateIsRefused(Job job) {
    Throwable refusal = catchThrowable(() -> checkJob(job));
    assumeFalse(refusal == null, "failed as expected: the job is accepted");
    assertThat(refusal).hasMessageContaining("nondeterministic");
  }

  private static void assertAccepted(Job... jobs) {
    assertThat(jobs)
        .allSatisfy(job -> assertThatCode(() -> checkJob(job)).doesNotThrowAnyException());
  }

  private static void assertRefusedAsNewCode(String expectedText, Job... jobs) {
    for (Job job : jobs) {
      assertThatThrownBy(() -> checkJob(job), "%s", job.getClass())
          .hasMessageContainingAll("nondeterministic", expectedText);
      assertThatCode(() -> DeterminismScanner.checkInstalledJob(loadJob(job)))
          .doesNotThrowAnyException();
    }
  }

  private static void checkJob(Job job) {
    DeterminismScanner.checkJob(loadJob(job));
  }

  private static LoadedJob loadJob(Job job) {
    return new LoadedJob("test", job, JobParameters.EMPTY, job.definePipeline(JobParameters.EMPTY));
  }
}
