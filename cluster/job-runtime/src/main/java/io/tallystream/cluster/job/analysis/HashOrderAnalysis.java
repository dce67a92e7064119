package io.tallystream.cluster.job.analysis;

import io.tallystream.cluster.config.ConfigurationException;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicValue;

/**
 * Refuses bytecode that uses a hash code or an iteration order that differs between JVM starts: the
 * hash of an enum or another identity-hashed value, and the order of {@code Map.of}, {@code Set.of}
 * and hash tables with such keys. Looking up a key in those is allowed.
 *
 * <p>It follows values through variables, fields, arguments, results and lambda captures.
 */
final class HashOrderAnalysis extends MethodAnalysis {
  private static final BasicValue UNORDERED = createValue("tallystream/Unordered");

  /** A list whose hash code is that of its identity-hashed elements. */
  private static final BasicValue IDENTITY_HASHED = createValue("tallystream/IdentityHashed");

  /** A collector whose result has the order of its stream. */
  private static final BasicValue ORDERED_COLLECTOR = createValue("tallystream/OrderedCollector");

  private static final Pattern CREATES_UNORDERED =
      Pattern.compile("java/util/(Map|Set)\\.(of|ofEntries|copyOf)");
  private static final Pattern CREATES_LIST =
      Pattern.compile("java/util/(List\\.of|Arrays\\.asList)");
  private static final Pattern KEEPS_ORDER =
      Pattern.compile(
          "java/util/.*\\.(keySet|values|entrySet|stream|filter|map\\w*|flatMap\\w*|boxed|distinct|unmodifiable\\w+)");
  private static final Pattern OBSERVES_ORDER =
      Pattern.compile(
          "java/.*\\.(iterator|forEach|toArray|toList|findFirst|findAny|limit|skip|takeWhile|dropWhile|join|reduce|toString|forEachOrdered)"
              + "|java/util/(concurrent/)?(\\w*List|\\w*Deque|Vector|LinkedHash(Set|Map))\\.(<init>|addAll|putAll|copyOf)");
  private static final Pattern CREATES_ORDERED_COLLECTOR =
      Pattern.compile("java/util/stream/Collectors\\.(toList|toUnmodifiableList|joining)");
  private static final Pattern HASHES_ARGUMENTS =
      Pattern.compile("java/util/(Objects\\.(hash|hashCode)|Arrays\\.(hashCode|deepHashCode))");
  private static final Pattern HASH_TABLE =
      Pattern.compile("java/util/(concurrent/Concurrent|Identity|Weak)?Hash(Map|Set)");

  private final CallGraph graph;
  private final ClassLoader loader;

  /** The fields, results and parameters that may hold an unordered value. */
  private final Set<String> unorderedNames = new HashSet<>();

  /** The arrays of the current method into which it stores an identity-hashed value. */
  private final Set<BasicValue> identityHashedArrays = new HashSet<>();

  private HashOrderAnalysis(CallGraph graph, ClassLoader loader) {
    this.graph = graph;
    this.loader = loader;
  }

  /** Throws a {@link ConfigurationException} that names the first such use. */
  static void checkClasses(List<ClassNode> classes, ClassLoader loader) {
    HashOrderAnalysis analysis = new HashOrderAnalysis(new CallGraph(classes), loader);
    int previousCount;
    do {
      previousCount = analysis.unorderedNames.size();
      for (ClassNode node : classes) {
        node.methods.forEach(method -> analysis.analyzeMethod(node.name, method));
      }
    } while (analysis.unorderedNames.size() > previousCount);
  }

  @Override
  void analyzeMethod(String owner, MethodNode node) {
    identityHashedArrays.clear();
    super.analyzeMethod(owner, node);
  }

  @Override
  public @Nullable BasicValue newValue(@Nullable Type type) {
    return type != null && type.getSort() >= Type.ARRAY
        ? new BasicValue(type)
        : super.newValue(type);
  }

  @Override
  public @Nullable BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    return unorderedNames.contains(getMethodName() + local) ? UNORDERED : newValue(type);
  }

  @Override
  public @Nullable BasicValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
    return readsUnorderedField(instruction) ? UNORDERED : super.newOperation(instruction);
  }

  @Override
  public @Nullable BasicValue unaryOperation(AbstractInsnNode instruction, BasicValue value)
      throws AnalyzerException {
    int opcode = instruction.getOpcode();
    if (opcode == Opcodes.PUTSTATIC) {
      writeField((FieldInsnNode) instruction, value);
    } else if (opcode == Opcodes.ARETURN && UNORDERED.equals(value)) {
      unorderedNames.add(getMethodName());
    } else if (opcode == Opcodes.ANEWARRAY) {
      return createValue("tallystream/Array" + method.instructions.indexOf(instruction));
    } else if (readsUnorderedField(instruction)
        || (opcode == Opcodes.CHECKCAST && UNORDERED.equals(value))) {
      return UNORDERED;
    }
    return super.unaryOperation(instruction, value);
  }

  @Override
  public @Nullable BasicValue binaryOperation(
      AbstractInsnNode instruction, BasicValue first, BasicValue second) throws AnalyzerException {
    if (instruction.getOpcode() == Opcodes.PUTFIELD) {
      writeField((FieldInsnNode) instruction, second);
    } else if (instruction.getOpcode() == Opcodes.AALOAD
        && first.getType() != null
        && first.getType().getSort() == Type.ARRAY) {
      return newValue(Type.getType(first.getType().getDescriptor().substring(1)));
    }
    return super.binaryOperation(instruction, first, second);
  }

  @Override
  public @Nullable BasicValue ternaryOperation(
      AbstractInsnNode instruction, BasicValue array, BasicValue index, BasicValue element) {
    if (instruction.getOpcode() == Opcodes.AASTORE
        && isIdentityHashed(element)
        && array.toString().contains("tallystream/Array")) {
      identityHashedArrays.add(array);
    }
    return null;
  }

  @Override
  public @Nullable BasicValue naryOperation(
      AbstractInsnNode instruction, List<? extends BasicValue> arguments) throws AnalyzerException {
    if (instruction instanceof InvokeDynamicInsnNode lambda) {
      for (Object argument : lambda.bsmArgs) {
        if (argument instanceof Handle target) {
          passArguments(target.getOwner() + "." + target.getName() + target.getDesc(), arguments);
        }
      }
    }
    if (!(instruction instanceof MethodInsnNode call)) {
      return super.naryOperation(instruction, arguments);
    }
    String callee = call.owner + "." + call.name;
    boolean unordered = arguments.contains(UNORDERED);
    if (unordered
        && (OBSERVES_ORDER.matcher(callee).matches() || arguments.contains(ORDERED_COLLECTOR))
        && !OrderIndependentCalls.isOrderIndependent(call, graph)) {
      throw createRefusal(
          call,
          "iterates over Map.of, Set.of or a hash table with enum keys, whose order differs between JVM starts; use a List, a TreeMap or a LinkedHashMap");
    }
    if (CREATES_ORDERED_COLLECTOR.matcher(callee).matches()) {
      return ORDERED_COLLECTOR;
    }
    checkHash(call, callee, arguments);
    passArguments(callee + call.desc, arguments);
    if (unorderedNames.contains(callee + call.desc)
        || (unordered && KEEPS_ORDER.matcher(callee).matches())
        || (CREATES_UNORDERED.matcher(callee).matches() && canHaveSeveralElements(call))) {
      return UNORDERED;
    }
    return CREATES_LIST.matcher(callee).matches()
            && arguments.stream().anyMatch(this::hasIdentityHashedContent)
        ? IDENTITY_HASHED
        : super.naryOperation(instruction, arguments);
  }

  @Override
  public BasicValue merge(BasicValue first, BasicValue second) {
    if (first.equals(second) || !first.isReference() || !second.isReference()) {
      return super.merge(first, second);
    }
    return UNORDERED.equals(first) || UNORDERED.equals(second)
        ? UNORDERED
        : BasicValue.REFERENCE_VALUE;
  }

  /**
   * A class's own {@code hashCode} may use any hash, since a hash table's lookups need only
   * consistency.
   */
  private void checkHash(MethodInsnNode call, String callee, List<? extends BasicValue> arguments) {
    boolean usesIdentity =
        HASHES_ARGUMENTS.matcher(callee).matches()
            ? arguments.stream()
                .anyMatch(
                    callee.equals("java/util/Objects.hashCode")
                        ? this::isIdentityHashed
                        : this::hasIdentityHashedContent)
            : call.name.equals("hashCode")
                && call.desc.equals("()I")
                && arguments.size() == 1
                && isIdentityHashed(arguments.get(0));
    if (usesIdentity && !method.name.equals("hashCode")) {
      throw createRefusal(
          call,
          "uses the hash code of an enum or of another object without its own hashCode, which differs between JVM starts; hash its name instead");
    }
  }

  private void passArguments(String calleeName, List<? extends BasicValue> arguments) {
    int local = 0;
    for (BasicValue argument : arguments) {
      if (UNORDERED.equals(argument)) {
        unorderedNames.add(calleeName + local);
      }
      local += argument.getSize();
    }
  }

  private boolean readsUnorderedField(AbstractInsnNode instruction) {
    return instruction instanceof FieldInsnNode field
        && unorderedNames.contains(field.owner + "." + field.name);
  }

  private void writeField(FieldInsnNode field, BasicValue value) {
    if (UNORDERED.equals(value)
        || (value.isReference()
            && HASH_TABLE.matcher(value.getType().getInternalName()).matches()
            && hasIdentityHashedKeys(field))) {
      unorderedNames.add(field.owner + "." + field.name);
    }
  }

  private boolean hasIdentityHashedKeys(FieldInsnNode field) {
    return findClass(field.owner, loader).stream()
        .flatMap(owner -> Stream.of(owner.getDeclaredFields()))
        .anyMatch(
            declared ->
                declared.getName().equals(field.name)
                    && declared.getGenericType() instanceof ParameterizedType type
                    && type.getActualTypeArguments()[0] instanceof Class<?> keyClass
                    && hasIdentityHash(keyClass, new HashSet<>()));
  }

  /** An array's elements are hashed, and not the array. */
  private boolean hasIdentityHashedContent(BasicValue value) {
    if (value.isReference() && value.getType().getSort() == Type.ARRAY) {
      Type element = value.getType().getElementType();
      return element.getSort() == Type.OBJECT && isIdentityHashed(new BasicValue(element));
    }
    return identityHashedArrays.contains(value) || isIdentityHashed(value);
  }

  private boolean isIdentityHashed(BasicValue value) {
    return IDENTITY_HASHED.equals(value)
        || (value.isReference()
            && findClass(value.getType().getInternalName(), loader)
                .filter(type -> hasIdentityHash(type, new HashSet<>()))
                .isPresent());
  }

  private static boolean hasIdentityHash(Class<?> type, Set<Class<?>> seenTypes) {
    if (Enum.class.isAssignableFrom(type) || type.isArray()) {
      return true;
    }
    if (type == Object.class || Modifier.isAbstract(type.getModifiers()) || !seenTypes.add(type)) {
      return false;
    }
    try {
      java.lang.reflect.Method hashCode = type.getMethod("hashCode");
      // The compiler declares a record's generated hashCode as final.
      return hashCode.getDeclaringClass() == Object.class
          || (type.isRecord()
              && Modifier.isFinal(hashCode.getModifiers())
              && Stream.of(type.getRecordComponents())
                  .anyMatch(component -> hasIdentityHash(component.getType(), seenTypes)));
    } catch (NoSuchMethodException | LinkageError unknown) {
      return false;
    }
  }

  private static boolean canHaveSeveralElements(MethodInsnNode call) {
    int argumentCount = Type.getArgumentCount(call.desc);
    return !call.name.equals("of")
        || call.desc.startsWith("([")
        || argumentCount > (call.owner.endsWith("Map") ? 2 : 1);
  }
}
