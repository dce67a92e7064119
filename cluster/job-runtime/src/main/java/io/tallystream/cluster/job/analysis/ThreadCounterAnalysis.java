package io.tallystream.cluster.job.analysis;

import io.tallystream.cluster.config.ConfigurationException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicValue;

/**
 * Refuses a function whose result is computed from a number in a {@link ThreadLocal} that the job
 * adds to and never resets. Any use of the ThreadLocal or its content that this analysis does not
 * know may be a reset, so buffers and formatters are accepted.
 */
final class ThreadCounterAnalysis extends MethodAnalysis {
  private static final Pattern CONVERTS_NUMBER =
      Pattern.compile("java/lang/(Long|Integer|String)\\.(valueOf|\\w+Value|toString)");
  private static final Pattern ADDS_ATOMICALLY =
      Pattern.compile(
          "java/util/concurrent/atomic/Atomic(Long|Integer)\\.(incrementAndGet|getAndIncrement|addAndGet|getAndAdd)");
  private static final Pattern WRITES_FIELD =
      Pattern.compile("io/tallystream/api/job/\\w+\\.(set|add)(Long|String)");

  /** The location of a number that is the content itself. */
  private static final String WHOLE_CONTENT = "";

  private enum Kind {
    OTHER,
    THREAD_LOCAL,
    CONTENT,
    /** From 0 to 5. */
    CONSTANT,
    ROW_VALUE,
    /** The value of a location. */
    LOADED,
    /** That value plus a constant or a row's value. */
    SUM,
    /** Any other result of arithmetic on it. */
    DERIVED
  }

  /** {@code location} is the name of a field or the index of an element of the content. */
  private static final class TrackedValue extends BasicValue {
    final Kind kind;
    final String location;

    TrackedValue(BasicValue value, Kind kind, String location) {
      super(value.getType());
      this.kind = kind;
      this.location = location;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof TrackedValue tracked
          && super.equals(other)
          && kind == tracked.kind
          && location.equals(tracked.location);
    }

    @Override
    public int hashCode() {
      return Objects.hash(kind, location);
    }
  }

  private final CallGraph graph;
  private final List<MethodNode> functions;
  private final String fieldOwner;
  private final FieldNode field;

  /** The methods that are called on the content. */
  private final Set<MethodNode> contentMethods = new HashSet<>();

  private final Map<MethodNode, String> returnedLocations = new HashMap<>();
  private final Set<String> resultLocations = new HashSet<>();
  private final Map<String, ConfigurationException> refusalsByLocation = new LinkedHashMap<>();
  private boolean mayBeReset;

  private ThreadCounterAnalysis(CallGraph graph, String fieldOwner, FieldNode field) {
    this.graph = graph;
    this.fieldOwner = fieldOwner;
    this.field = field;
    functions = graph.listFunctions();
  }

  /** Throws a {@code ConfigurationException} that names the first such addition. */
  static void checkClasses(List<ClassNode> classes) {
    CallGraph graph = new CallGraph(classes);
    for (ClassNode node : classes) {
      for (FieldNode field : node.fields) {
        // A class outside the scanned package could reset any other field.
        if (field.desc.equals("Ljava/lang/ThreadLocal;")
            && (field.access & (Opcodes.ACC_PUBLIC | Opcodes.ACC_PROTECTED)) == 0) {
          new ThreadCounterAnalysis(graph, node.name, field).checkField();
        }
      }
    }
  }

  private void checkField() {
    int previousCount;
    do {
      previousCount = contentMethods.size() + returnedLocations.size();
      graph.getMethods().forEach(node -> analyzeMethod(graph.getOwner(node), node));
    } while (contentMethods.size() + returnedLocations.size() > previousCount);
    refusalsByLocation.forEach(
        (location, refusal) -> {
          if (!mayBeReset && resultLocations.contains(location)) {
            throw refusal;
          }
        });
  }

  @Override
  public @Nullable BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    return isInstanceMethod && local == 0 && contentMethods.contains(method)
        ? trackValue(newValue(type), Kind.CONTENT, WHOLE_CONTENT)
        : trackOther(newValue(type));
  }

  @Override
  public @Nullable BasicValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
    BasicValue result = super.newOperation(instruction);
    int opcode = instruction.getOpcode();
    if (opcode >= Opcodes.ICONST_0 && opcode <= Opcodes.LCONST_1) {
      int constant = opcode - (opcode < Opcodes.LCONST_0 ? Opcodes.ICONST_0 : Opcodes.LCONST_0);
      return trackValue(result, Kind.CONSTANT, Integer.toString(constant));
    }
    return trackThreadLocal(instruction, result);
  }

  @Override
  public @Nullable BasicValue unaryOperation(AbstractInsnNode instruction, BasicValue value)
      throws AnalyzerException {
    BasicValue result = super.unaryOperation(instruction, value);
    if (instruction.getOpcode() == Opcodes.CHECKCAST) {
      return value;
    }
    if (instruction.getOpcode() == Opcodes.GETFIELD) {
      return hasKind(value, Kind.CONTENT)
          ? loadLocation(result, ((FieldInsnNode) instruction).name)
          : trackThreadLocal(instruction, result);
    }
    return deriveValue(result, List.of(value));
  }

  @Override
  public @Nullable BasicValue binaryOperation(
      AbstractInsnNode instruction, BasicValue first, BasicValue second) throws AnalyzerException {
    BasicValue result = super.binaryOperation(instruction, first, second);
    int opcode = instruction.getOpcode();
    if (hasKind(first, Kind.CONTENT) && instruction instanceof FieldInsnNode assigned) {
      storeLocation(instruction, assigned.name, second);
      return null;
    }
    if (hasKind(first, Kind.CONTENT) && hasKind(second, Kind.CONSTANT)) {
      return loadLocation(result, getLocation(second));
    }
    if (opcode >= Opcodes.IADD
        && opcode <= Opcodes.DADD
        && hasKind(first, Kind.LOADED)
        && isAddend(second)) {
      return trackValue(result, Kind.SUM, getLocation(first));
    }
    return deriveValue(result, List.of(first, second));
  }

  @Override
  public @Nullable BasicValue ternaryOperation(
      AbstractInsnNode instruction, BasicValue array, BasicValue index, BasicValue element) {
    if (hasKind(array, Kind.CONTENT) && hasKind(index, Kind.CONSTANT)) {
      storeLocation(instruction, getLocation(index), element);
    } else {
      recordUnknownUse(List.of(array, element));
    }
    return null;
  }

  @Override
  public @Nullable BasicValue naryOperation(
      AbstractInsnNode instruction, List<? extends BasicValue> arguments) throws AnalyzerException {
    BasicValue result = super.naryOperation(instruction, arguments);
    if (!(instruction instanceof MethodInsnNode call)) {
      recordUnknownUse(arguments);
      return trackOther(result);
    }
    List<MethodNode> callees = graph.listCallees(call);
    if (callees.isEmpty()) {
      return arguments.isEmpty() ? trackOther(result) : analyzeLibraryCall(call, arguments, result);
    }
    boolean isContentMethod =
        call.getOpcode() == Opcodes.INVOKEVIRTUAL && hasKind(arguments.get(0), Kind.CONTENT);
    if (isContentMethod) {
      contentMethods.addAll(callees);
    }
    recordUnknownUse(arguments.subList(isContentMethod ? 1 : 0, arguments.size()));
    String location = returnedLocations.get(callees.get(0));
    return location != null && (isContentMethod || !contentMethods.contains(callees.get(0)))
        ? trackValue(result, Kind.DERIVED, location)
        : trackOther(result);
  }

  private @Nullable BasicValue analyzeLibraryCall(
      MethodInsnNode call, List<? extends BasicValue> arguments, @Nullable BasicValue result) {
    String name = call.owner + "." + call.name;
    BasicValue first = arguments.get(0);
    if (hasKind(first, Kind.THREAD_LOCAL) && call.name.equals("get")) {
      return trackValue(result, Kind.CONTENT, WHOLE_CONTENT);
    }
    if (hasKind(first, Kind.THREAD_LOCAL) && name.equals("java/lang/ThreadLocal.set")) {
      storeLocation(call, WHOLE_CONTENT, arguments.get(1));
      return null;
    }
    if (first instanceof TrackedValue number && CONVERTS_NUMBER.matcher(name).matches()) {
      return trackValue(
          result, number.kind == Kind.CONTENT ? Kind.LOADED : number.kind, number.location);
    }
    if (hasKind(first, Kind.CONTENT)
        && ADDS_ATOMICALLY.matcher(name).matches()
        && arguments.stream().skip(1).allMatch(ThreadCounterAnalysis::isAddend)) {
      recordAddition(call, WHOLE_CONTENT);
      return trackValue(result, Kind.DERIVED, WHOLE_CONTENT);
    }
    if (WRITES_FIELD.matcher(name).matches()) {
      arguments.stream()
          .filter(ThreadCounterAnalysis::dependsOnContent)
          .forEach(value -> resultLocations.add(getLocation(value)));
    }
    recordUnknownUse(arguments);
    return name.equals("io/tallystream/api/job/Row.getLong")
        ? trackValue(result, Kind.ROW_VALUE, WHOLE_CONTENT)
        : trackOther(result);
  }

  @Override
  public void returnOperation(AbstractInsnNode instruction, BasicValue value, BasicValue expected) {
    if (dependsOnContent(value)) {
      returnedLocations.put(method, getLocation(value));
      if (functions.contains(method)) {
        resultLocations.add(getLocation(value));
      }
    }
  }

  @Override
  public BasicValue merge(BasicValue first, BasicValue second) {
    if (!Objects.equals(first.getType(), second.getType())) {
      return BasicValue.UNINITIALIZED_VALUE;
    }
    if (first.equals(second)) {
      return first;
    }
    recordUnknownUse(List.of(first, second));
    BasicValue source = dependsOnContent(first) ? first : second;
    return dependsOnContent(source)
        ? new TrackedValue(first, Kind.DERIVED, getLocation(source))
        : new TrackedValue(first, Kind.OTHER, WHOLE_CONTENT);
  }

  private @Nullable BasicValue trackThreadLocal(
      AbstractInsnNode instruction, @Nullable BasicValue result) {
    if (!(instruction instanceof FieldInsnNode access) || !access.name.equals(field.name)) {
      return trackOther(result);
    }
    // Another owner is a subclass, or has a field of the same name.
    mayBeReset |= !access.owner.equals(fieldOwner);
    return trackValue(result, Kind.THREAD_LOCAL, WHOLE_CONTENT);
  }

  private @Nullable BasicValue loadLocation(@Nullable BasicValue result, String location) {
    // An object in the content can refer back to it.
    mayBeReset |= result != null && result.isReference();
    return trackValue(result, Kind.LOADED, location);
  }

  private void storeLocation(AbstractInsnNode instruction, String location, BasicValue value) {
    if (hasKind(value, Kind.SUM) && getLocation(value).equals(location)) {
      recordAddition(instruction, location);
    } else {
      mayBeReset = true;
    }
  }

  private void recordAddition(AbstractInsnNode instruction, String location) {
    refusalsByLocation.putIfAbsent(
        location,
        createRefusal(
            instruction,
            "adds to a number in the ThreadLocal %s, which no call resets and from which a result is computed; keep it in the key's state"
                .formatted(field.name)));
  }

  private @Nullable BasicValue deriveValue(@Nullable BasicValue result, List<BasicValue> operands) {
    recordUnknownUse(operands);
    List<BasicValue> sources =
        operands.stream().filter(ThreadCounterAnalysis::dependsOnContent).toList();
    // The difference of two readings need not depend on earlier calls.
    return sources.size() == 1
        ? trackValue(result, Kind.DERIVED, getLocation(sources.get(0)))
        : trackOther(result);
  }

  private void recordUnknownUse(List<? extends BasicValue> values) {
    mayBeReset |=
        values.stream().anyMatch(value -> hasKind(value, Kind.THREAD_LOCAL, Kind.CONTENT));
  }

  private static boolean isAddend(BasicValue value) {
    return hasKind(value, Kind.CONSTANT, Kind.ROW_VALUE);
  }

  private static boolean dependsOnContent(BasicValue value) {
    return hasKind(value, Kind.LOADED, Kind.SUM, Kind.DERIVED);
  }

  private static boolean hasKind(BasicValue value, Kind... kinds) {
    return value instanceof TrackedValue tracked && List.of(kinds).contains(tracked.kind);
  }

  private static String getLocation(BasicValue value) {
    return ((TrackedValue) value).location;
  }

  /** A plain value would equal every tracked one of its type, and so hide it in a merge. */
  private static @Nullable BasicValue trackOther(@Nullable BasicValue value) {
    return trackValue(value, Kind.OTHER, WHOLE_CONTENT);
  }

  private static @Nullable BasicValue trackValue(
      @Nullable BasicValue value, Kind kind, String location) {
    return value == null ? null : new TrackedValue(value, kind, location);
  }
}
