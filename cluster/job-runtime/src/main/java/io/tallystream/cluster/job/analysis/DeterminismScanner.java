package io.tallystream.cluster.job.analysis;

import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.job.LoadedJob;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * Refuses a job whose bytecode reads a clock, a random source or its machine's environment, or uses
 * a class that is missing.
 *
 * <p>It scans the job's class and every class that this refers to, transitively, within the job's
 * package and its subpackages. Libraries are left out, because most have such calls on paths that a
 * job never takes.
 */
public final class DeterminismScanner {
  /** Matches {@code owner.name(descriptor}. Seeded generators are deterministic and allowed. */
  private static final Pattern FORBIDDEN_CALL =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/System\\.(currentTimeMillis|nanoTime|getenv|getProperty|identityHashCode)\\(",
              "java/lang/(Strict)?Math\\.random\\(",
              "java/lang/Thread\\.currentThread\\(",
              "java/time/\\w+\\.now\\((?!Ljava/time/Clock;)",
              "java/time/(Clock|InstantSource|ZoneId)\\.system\\w*\\(",
              "java/util/(Random|SplittableRandom|Date|GregorianCalendar)\\.<init>\\(\\)",
              "java/util/(Calendar\\.getInstance|TimeZone\\.getDefault|UUID\\.randomUUID)\\(",
              "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)",
              "java/util/concurrent/ThreadLocalRandom\\.",
              "java/security/SecureRandom\\.",
              "java/net/(Socket|http/HttpClient|URL\\.open)",
              "java/(nio/file/Files|io/File(InputStream|Reader)|sql/DriverManager)\\."));

  /** Adds the calls that earlier releases accepted, and that installed code may therefore have. */
  private static final Pattern FORBIDDEN_NEW_CALL =
      Pattern.compile(
          String.join(
              "|",
              FORBIDDEN_CALL.pattern(),
              "java/lang/(System\\.getProperties|Long\\.getLong|Integer\\.getInteger|Boolean\\.getBoolean)\\(",
              "java/lang/(Runtime|ProcessBuilder|ProcessHandle|management/ManagementFactory)\\.",
              "java/time/Clock\\.tick(Millis|Seconds|Minutes)\\(",
              "java/time/chrono/\\w+\\.(now|dateNow)\\((?!Ljava/time/Clock;)",
              "java/util/random/RandomGenerator(\\$\\w+)?\\.(getDefault|of)\\(",
              "java/util/random/RandomGeneratorFactory\\.create\\(\\)",
              "java/util/Scanner\\.<init>\\(Ljava/(io/File|nio/file/Path);",
              "java/util/(zip/ZipFile|jar/JarFile)\\.<init>|java/util/prefs/",
              "java/io/(RandomAccessFile\\.|File\\.(exists|length|lastModified|isFile|isDirectory|can|list))",
              "java/nio/channels/\\w*(File|Socket|Datagram)Channel\\.",
              "java/net/(InetAddress\\.getLocalHost|NetworkInterface|DatagramSocket|ServerSocket|URL\\.getContent)"));

  /** Matches the domain with which a class name starts, as {@code com/a/} or {@code uk/co/a/}. */
  private static final Pattern DOMAIN_PREFIX =
      Pattern.compile("\\w+/((github|gitlab|co|com|org|ac)/)?\\w+/");

  /** Matches a class of a library that a build has moved below the job's domain. */
  private static final Pattern RELOCATED_CLASS =
      Pattern.compile("/(shade[ds]?|shadow|repackaged|relocated|thirdparty|vendor)/");

  private final Predicate<String> isForbiddenCall;
  private final ClassLoader loader;
  private final Predicate<String> isScannedClass;
  private final Set<String> seenClasses = new HashSet<>();
  private final List<ClassNode> scannedClasses = new ArrayList<>();
  private final Deque<String> pendingClasses = new ArrayDeque<>();

  private DeterminismScanner(
      Class<?> jobClass, Predicate<String> isScannedClass, Predicate<String> isForbiddenCall) {
    this.isScannedClass = isScannedClass;
    this.isForbiddenCall = isForbiddenCall;
    loader = jobClass.getClassLoader();
    enqueueClass(Type.getInternalName(jobClass));
  }

  /** Checks the job of a new cluster: {@link #checkNewCode}, and what no upgrade can repair. */
  public static void checkJob(LoadedJob loaded) {
    checkNewCode(loaded);
    loaded.checkWindowUsesEventTime();
    loaded.checkBoundsHavePassed(List.of(), System.currentTimeMillis());
  }

  /**
   * Checks new code, and throws a {@link ConfigurationException} that names the first such call,
   * change of {@link SharedStateAnalysis shared state} or use of a {@link HashOrderAnalysis JVM's
   * hash order}.
   */
  public static void checkNewCode(LoadedJob loaded) {
    loaded.checkTimeOptions();
    loaded.checkResetsAreNamed();
    DeterminismScanner scanner = scanJob(loaded, FORBIDDEN_NEW_CALL);
    HashOrderAnalysis.checkClasses(scanner.scannedClasses, scanner.loader);
    SharedStateAnalysis.checkClasses(scanner.scannedClasses, scanner.loader);
    CalendarAnalysis.checkClasses(scanner.scannedClasses);
    checkDomainLoadable(loaded.job().getClass());
  }

  /** Checks only what release 0.1 did, so that a cluster can start with code that it accepted. */
  public static void checkInstalledJob(LoadedJob loaded) {
    scanJob(loaded, FORBIDDEN_CALL);
  }

  private static DeterminismScanner scanJob(LoadedJob loaded, Pattern forbiddenCall) {
    String jobName = Type.getInternalName(loaded.job().getClass());
    String packagePrefix = jobName.substring(0, jobName.lastIndexOf('/') + 1);
    return new DeterminismScanner(
            loaded.job().getClass(),
            name ->
                packagePrefix.isEmpty() ? name.indexOf('/') < 0 : name.startsWith(packagePrefix),
            call -> forbiddenCall.matcher(call).lookingAt())
        .scanClasses();
  }

  /** Looks for missing classes in the other packages of the job's domain too. */
  private static void checkDomainLoadable(Class<?> jobClass) {
    Matcher domain = DOMAIN_PREFIX.matcher(Type.getInternalName(jobClass));
    if (domain.lookingAt()) {
      new DeterminismScanner(
              jobClass,
              name -> name.startsWith(domain.group()) && !RELOCATED_CLASS.matcher(name).find(),
              call -> false)
          .scanClasses();
    }
  }

  private DeterminismScanner scanClasses() {
    while (!pendingClasses.isEmpty()) {
      scanClass(pendingClasses.removeFirst());
    }
    return this;
  }

  private void enqueueClass(@Nullable String internalName) {
    if (internalName != null
        && isScannedClass.test(internalName)
        && seenClasses.add(internalName)) {
      pendingClasses.addLast(internalName);
    }
  }

  private void scanClass(String internalName) {
    try (InputStream bytecode = loader.getResourceAsStream(internalName + ".class")) {
      if (bytecode != null) {
        ClassReader reader = new ClassReader(bytecode);
        ClassNode node = new ClassNode();
        reader.accept(node, ClassReader.SKIP_FRAMES);
        scannedClasses.add(node);
        enqueueClass(reader.getSuperName());
        for (String interfaceName : reader.getInterfaces()) {
          enqueueClass(interfaceName);
        }
        reader.accept(
            new ClassVisitor(Opcodes.ASM9) {
              @Override
              public MethodVisitor visitMethod(
                  int access, String name, String descriptor, String signature, String[] thrown) {
                return new CallVisitor(internalName + "." + name);
              }
            },
            ClassReader.SKIP_FRAMES);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private final class CallVisitor extends MethodVisitor {
    private final String caller;
    private int lineNumber;

    CallVisitor(String caller) {
      super(Opcodes.ASM9);
      this.caller = caller;
    }

    @Override
    public void visitLineNumber(int line, Label start) {
      lineNumber = line;
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      checkLoadable(owner);
      enqueueClass(owner);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      checkCall(owner, name, descriptor);
    }

    @Override
    public void visitInvokeDynamicInsn(
        String name, String descriptor, Handle bootstrap, Object... arguments) {
      for (Object argument : arguments) {
        if (argument instanceof Handle target) {
          checkCall(target.getOwner(), target.getName(), target.getDesc());
        }
      }
    }

    private void checkCall(String owner, String name, String descriptor) {
      if (isForbiddenCall.test(owner + "." + name + descriptor)) {
        throw new ConfigurationException(
            "the job is nondeterministic: %s (line %d) calls %s.%s; a function may depend only on its row, its state and getBatchContext()"
                .formatted(caller.replace('/', '.'), lineNumber, owner.replace('/', '.'), name));
      }
      checkLoadable(owner);
      enqueueClass(owner);
    }

    /** A missing class would throw an Error in every attempt at a batch. */
    private void checkLoadable(String owner) {
      String className = owner.replace('/', '.');
      try {
        Class.forName(className, false, loader);
      } catch (ClassNotFoundException | LinkageError missing) {
        throw new ConfigurationException(
            "%s (line %d) uses %s, which cannot be loaded; put the job's dependencies in its JAR"
                .formatted(caller.replace('/', '.'), lineNumber, className),
            missing);
      }
    }
  }
}
