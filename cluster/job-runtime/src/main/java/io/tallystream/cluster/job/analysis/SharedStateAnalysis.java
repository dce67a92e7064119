package io.tallystream.cluster.job.analysis;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
 * Refuses a function that changes an object which outlasts its call: one that it reaches through a
 * static field, its own instance or a captured variable. A cache may use {@code computeIfAbsent},
 * and a {@code ThreadLocal} may hold a {@link ThreadLocalBuffers buffer}.
 *
 * <p>Static fields may be assigned only by static initializers, because versions share classes.
 */
final class SharedStateAnalysis extends MethodAnalysis {
  private static final BasicValue SHARED = createValue("tallystream/Shared");

  /** An iterator, stream or Optional that belongs to one call, but whose elements are shared. */
  private static final BasicValue SHARED_ELEMENTS = createValue("tallystream/SharedElements");

  /** A supplier's new object, which may be changed, but whose content may be shared. */
  private static final BasicValue SHALLOW_COPY = createValue("tallystream/ShallowCopy");

  private static final int RESULT_INDEX = -1;

  private static final Pattern CHANGES_FIRST_ARGUMENT =
      Pattern.compile(
          String.join(
              "|",
              "java/util/concurrent/atomic/\\w+\\.(\\w*And\\w+|set\\w*|lazySet|add|accumulate|increment|decrement|\\w*[rR]eset)",
              "java/util/(concurrent/)?\\w*(Collection|List|Set|Map|Queue|Deque|Vector|Stack|Hashtable)\\."
                  + "((add|put|remove|offer|poll|replace|retain)\\w*|set|clear|merge|compute|computeIfPresent|push|pop|sort)",
              "java/util/(Random|SplittableRandom|random/RandomGenerator|Iterator)\\.(next\\w*|ints|longs|doubles)",
              "java/util/Map\\$Entry\\.setValue",
              "java/lang/(Inheritable)?ThreadLocal\\.set",
              "java/util/(Arrays|Collections)\\.(fill|sort|reverse|rotate|swap|shuffle|addAll|setAll|copy|replaceAll|parallel\\w+)",
              "java/util/BitSet\\.(flip|and|andNot|or|xor)",
              "java/util/(StringJoiner|\\w+SummaryStatistics)\\.(add|merge|accept|combine)",
              "java/util/zip/(CRC32C?|Adler32|Checksum)\\.update",
              "java/nio/\\w*Buffer\\.(put\\w*|append|compact)",
              "java/io/(ByteArrayOutputStream|CharArrayWriter|StringWriter)\\.(write|writeBytes|append)",
              "java/lang/StringBu(ilder|ffer)\\.(append|insert|delete\\w*|set\\w+|replace|reverse)"));

  /** The methods that write to an argument other than the first, with that argument's index. */
  private static final Map<String, Integer> DESTINATION_INDEXES =
      Map.of(
          "java/lang/System.arraycopy", 2,
          "java/lang/String.getChars", 3,
          "java/lang/StringBuilder.getChars", 3,
          "java/nio/ByteBuffer.get", 1,
          "java/util/Random.nextBytes", 1);

  /** The void methods of other libraries that change their receiver, if not an argument. */
  private static final Pattern CHANGES_LIBRARY_OBJECT =
      Pattern.compile(
          "(?!java/|io/tallystream/api/).*\\.(add|put|remove|insert|append)([A-Z]\\w*)?");

  /** Excludes {@code BitSet.get}, which returns a copy. */
  private static final Pattern RETURNS_CONTENT =
      Pattern.compile(
          "java/(util/(?!BitSet\\.).*|lang/Iterable)\\.(get|getOrDefault|getValue|computeIfAbsent|peek|keySet|values|entrySet|subList|asList)"
              + "|java/nio/\\w*Buffer\\.(wrap|duplicate|slice|order|array|as\\w+Buffer)");

  private static final Pattern CHANGES_ITERATED_COLLECTION =
      Pattern.compile("java/util/(List)?Iterator\\.(remove|set|add)");
  private static final Pattern RETURNS_SAME_ELEMENTS =
      Pattern.compile(
          "java/(util/.*|lang/Iterable)\\.(iterator|listIterator|descendingIterator|stream|filter|sorted|distinct|limit|skip|takeWhile|dropWhile|findFirst|findAny)"
              + "|java/util/stream/Stream\\.(peek|min|max)");
  private static final Pattern RETURNS_ELEMENT =
      Pattern.compile("java/util/((List)?Iterator\\.(next|previous)|Optional\\.(get|orElse\\w*))");
  private static final Pattern PASSES_ELEMENTS_TO_LAMBDA =
      Pattern.compile(
          "java/(util/.*|lang/Iterable)\\.(forEach\\w*|ifPresent|filter|peek|(map|flatMap)(To\\w+)?|\\w+Match|takeWhile|dropWhile)");

  /** A method's local variable at its start, or its result. */
  private record Slot(MethodNode method, int index) {}

  /** An argument of an interface method; {@code index} does not count the receiver. */
  private record InterfaceArgument(String signature, int index) {}

  private final CallGraph graph;
  private final List<MethodNode> functions;
  private final AllocationAnalysis allocations;
  private final SupplierAnalysis suppliers;
  private final LibraryAnalysis libraries;

  /** The functions and the methods that they call. */
  private final Set<MethodNode> functionCode;

  /** The functions that may override a method, and that no lambda or method reference runs. */
  private final Set<MethodNode> overridingFunctions = new HashSet<>();

  private final Set<Slot> sharedSlots = new HashSet<>();
  private final Set<Slot> shallowCopySlots = new HashSet<>();
  private final Set<InterfaceArgument> sharedArguments = new HashSet<>();

  private SharedStateAnalysis(CallGraph graph, List<ClassNode> classes, ClassLoader loader) {
    this.graph = graph;
    allocations = AllocationAnalysis.analyzeMethods(graph);
    suppliers = new SupplierAnalysis(graph, classes, allocations, loader);
    functions = graph.listFunctions();
    functionCode = graph.findTransitiveCallees(functions);
    functionCode.addAll(functions);
    libraries = new LibraryAnalysis(loader);
    streamInstructions(functionCode)
        .filter(instruction -> graph.listCallees(instruction).isEmpty())
        .filter(MethodInsnNode.class::isInstance)
        .forEach(call -> libraries.addCall((MethodInsnNode) call));
    for (ClassNode node : classes) {
      if (!node.interfaces.isEmpty() || !node.superName.matches("java/lang/(Object|Record)")) {
        node.methods.stream().filter(functions::contains).forEach(overridingFunctions::add);
      }
    }
    streamInstructions(graph.getMethods())
        .filter(InvokeDynamicInsnNode.class::isInstance)
        .forEach(lambda -> graph.listCallees(lambda).forEach(overridingFunctions::remove));
  }

  /** Throws a {@code ConfigurationException} that names the first such change. */
  static void checkClasses(List<ClassNode> classes, ClassLoader loader) {
    CallGraph graph = new CallGraph(classes);
    SharedStateAnalysis analysis = new SharedStateAnalysis(graph, classes, loader);
    int previousCount;
    do {
      previousCount = analysis.countSharedValues();
      graph.getMethods().forEach(method -> analysis.analyzeMethod(graph.getOwner(method), method));
    } while (analysis.countSharedValues() > previousCount);
  }

  private int countSharedValues() {
    return sharedSlots.size() + shallowCopySlots.size() + sharedArguments.size();
  }

  @Override
  public @Nullable BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    boolean isFunctionObject =
        isInstanceMethod && local == 0 && overridingFunctions.contains(method);
    Slot slot = new Slot(method, local);
    return markIfShared(
        shallowCopySlots.contains(slot) ? SHALLOW_COPY : newValue(type),
        isFunctionObject || sharedSlots.contains(slot));
  }

  @Override
  public @Nullable BasicValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
    return markIfShared(
        super.newOperation(instruction),
        instruction.getOpcode() == Opcodes.GETSTATIC && functionCode.contains(method));
  }

  @Override
  public @Nullable BasicValue unaryOperation(AbstractInsnNode instruction, BasicValue value)
      throws AnalyzerException {
    int opcode = instruction.getOpcode();
    if (opcode == Opcodes.ARETURN && SHARED.equals(value)) {
      sharedSlots.add(new Slot(method, RESULT_INDEX));
    } else if (opcode == Opcodes.ARETURN && SHALLOW_COPY.equals(value)) {
      shallowCopySlots.add(new Slot(method, RESULT_INDEX));
    }
    // A compiler's own caches have names that start with a dollar sign.
    if (opcode == Opcodes.PUTSTATIC
        && !method.name.equals("<clinit>")
        && !((FieldInsnNode) instruction).name.startsWith("$")) {
      checkNotShared(
          instruction, SHARED, "assigns the static field " + ((FieldInsnNode) instruction).name);
    }
    BasicValue result = super.unaryOperation(instruction, value);
    if (SHALLOW_COPY.equals(value) && result != null && result.isReference()) {
      return markIfShared(
          SHALLOW_COPY,
          instruction instanceof FieldInsnNode field
              && !allocations.isAssignedOnlyNewObjects(field));
    }
    return markIfShared(
        result,
        SHARED.equals(value) && (opcode == Opcodes.GETFIELD || opcode == Opcodes.CHECKCAST));
  }

  @Override
  public @Nullable BasicValue binaryOperation(
      AbstractInsnNode instruction, BasicValue first, BasicValue second) throws AnalyzerException {
    if (instruction instanceof FieldInsnNode field) {
      checkNotShared(instruction, first, "assigns the field " + field.name);
    }
    return markIfShared(super.binaryOperation(instruction, first, second), hasSharedContent(first));
  }

  @Override
  public @Nullable BasicValue ternaryOperation(
      AbstractInsnNode instruction, BasicValue array, BasicValue index, BasicValue element) {
    checkNotShared(instruction, array, "assigns an element of an array");
    return null;
  }

  @Override
  public @Nullable BasicValue naryOperation(
      AbstractInsnNode instruction, List<? extends BasicValue> arguments) throws AnalyzerException {
    BasicValue result = super.naryOperation(instruction, arguments);
    if (instruction instanceof InvokeDynamicInsnNode lambda) {
      markLambdaParameters(lambda, arguments);
      // A Supplier of a shared object counts as a shared container.
      return markIfShared(
          result, graph.listCallees(lambda).stream().anyMatch(this::hasSharedResult));
    }
    if (!(instruction instanceof MethodInsnNode call)) {
      return result;
    }
    if (call.getOpcode() == Opcodes.INVOKEINTERFACE) {
      for (int index = 1; index < arguments.size(); index++) {
        if (SHARED.equals(arguments.get(index))) {
          sharedArguments.add(new InterfaceArgument(call.name + call.desc, index - 1));
        }
      }
    }
    boolean returnsShared = false;
    for (MethodNode callee : graph.listCallees(call)) {
      markParameters(
          sharedSlots,
          callee,
          index -> index < arguments.size() && SHARED.equals(arguments.get(index)));
      markParameters(
          shallowCopySlots,
          callee,
          index -> index < arguments.size() && SHALLOW_COPY.equals(arguments.get(index)));
      // A getter's result is shared only where its receiver is.
      if ((hasSharedResult(callee) || shallowCopySlots.contains(new Slot(callee, RESULT_INDEX)))
          && (arguments.stream().anyMatch(SharedStateAnalysis::hasSharedContent)
              || readsStaticField(callee))) {
        result = SHALLOW_COPY;
        returnsShared |= hasSharedResult(callee);
      }
    }
    result = markIfShared(result, returnsShared);
    checkLibraryCall(call, arguments);
    return arguments.isEmpty() ? result : analyzeLibraryCall(call, arguments.get(0), result);
  }

  /** Refuses a copy into a shared array, and a call that advances a library's shared counter. */
  private void checkLibraryCall(MethodInsnNode call, List<? extends BasicValue> arguments) {
    String name = call.owner + "." + call.name;
    String description = "calls " + name.replace('/', '.');
    Integer destinationIndex = DESTINATION_INDEXES.get(name);
    if (destinationIndex != null && destinationIndex < arguments.size()) {
      checkNotShared(call, arguments.get(destinationIndex), description + " to fill an array");
    }
    BasicValue receiver = call.getOpcode() == Opcodes.INVOKESTATIC ? SHARED : arguments.get(0);
    libraries
        .findAccumulatedField(call)
        .ifPresent(
            field ->
                checkNotShared(
                    call, receiver, "%s to update the field %s".formatted(description, field)));
  }

  /** Refuses a change of a shared {@code receiver}, and returns the value of {@code call}. */
  private @Nullable BasicValue analyzeLibraryCall(
      MethodInsnNode call, BasicValue receiver, @Nullable BasicValue result) {
    if (!hasSharedContent(receiver) && !SHARED_ELEMENTS.equals(receiver)) {
      return result;
    }
    if (call.owner.equals(SupplierAnalysis.SUPPLIER_NAME) && call.name.equals("get")) {
      return switch (suppliers.classifyResult(call)) {
        case UNSHARED -> result;
        case SHALLOW_COPY -> SHALLOW_COPY;
        case SHARED -> SHARED;
      };
    }
    String owner = graph.resolveOwner(call);
    if (ThreadLocalBuffers.isThreadLocal(owner) && call.name.equals("get")) {
      return ThreadLocalBuffers.returnsBuffer(call) ? result : SHARED;
    }
    String name = owner + "." + call.name;
    String change = "calls %s on an object".formatted(name.replace('/', '.'));
    if (CHANGES_FIRST_ARGUMENT.matcher(name).matches() || changesLibraryObject(call, name)) {
      checkNotShared(call, receiver, change);
    } else if (!SHALLOW_COPY.equals(receiver)
        && CHANGES_ITERATED_COLLECTION.matcher(name).matches()) {
      checkNotShared(call, SHARED, change);
    }
    if (PASSES_ELEMENTS_TO_LAMBDA.matcher(name).matches()) {
      markElementParameters(call);
    }
    if (result != null && result.isReference() && RETURNS_SAME_ELEMENTS.matcher(name).matches()) {
      return SHALLOW_COPY.equals(receiver) ? SHALLOW_COPY : SHARED_ELEMENTS;
    }
    return markIfShared(
        result, RETURNS_CONTENT.matcher(name).matches() || RETURNS_ELEMENT.matcher(name).matches());
  }

  private boolean changesLibraryObject(MethodInsnNode call, String name) {
    return call.getOpcode() != Opcodes.INVOKESTATIC
        && Type.getReturnType(call.desc).equals(Type.VOID_TYPE)
        && CHANGES_LIBRARY_OBJECT.matcher(name).matches()
        && graph.listCallees(call).isEmpty()
        && !mayChangeArgument(call);
  }

  /** Returns whether {@code call} has an argument through which its caller could see a change. */
  private boolean mayChangeArgument(MethodInsnNode call) {
    Type[] types = Type.getArgumentTypes(call.desc);
    boolean endsWithNewObject =
        findPreviousInstruction(call) instanceof MethodInsnNode previous
            && previous.name.equals("<init>")
            && previous.desc.equals("()V");
    return Stream.of(types)
        .limit(Math.max(0, types.length - (endsWithNewObject ? 1 : 0)))
        .anyMatch(type -> type.getSort() >= Type.ARRAY && !type.equals(Type.getType(String.class)));
  }

  /** A function's captures are all shared; its other parameters only if a caller's argument is. */
  private void markLambdaParameters(
      InvokeDynamicInsnNode lambda, List<? extends BasicValue> captures) {
    for (MethodNode target : graph.listCallees(lambda)) {
      boolean isFunction = functions.contains(target);
      // LambdaMetafactory's first argument is the descriptor of the interface method.
      String signature = lambda.name + lambda.bsmArgs[0];
      markTargetParameters(
          shallowCopySlots,
          target,
          index -> index < captures.size() && SHALLOW_COPY.equals(captures.get(index)));
      markTargetParameters(
          sharedSlots,
          target,
          index ->
              index < captures.size()
                  ? isFunction || SHARED.equals(captures.get(index))
                  : isFunction
                      && sharedArguments.contains(
                          new InterfaceArgument(signature, index - captures.size())));
    }
  }

  /** Marks the declared parameters of a lambda that is the last argument of {@code call}. */
  private void markElementParameters(MethodInsnNode call) {
    if (findPreviousInstruction(call) instanceof InvokeDynamicInsnNode lambda) {
      int captureCount = Type.getArgumentTypes(lambda.desc).length;
      for (MethodNode target : graph.listCallees(lambda)) {
        markTargetParameters(sharedSlots, target, index -> index >= captureCount);
      }
    }
  }

  /** The arguments of a constructor reference do not include the new object. */
  private void markTargetParameters(Set<Slot> slots, MethodNode target, IntPredicate isShared) {
    int offset = target.name.equals("<init>") ? 1 : 0;
    markParameters(slots, target, index -> index >= offset && isShared.test(index - offset));
  }

  /** {@code isShared} takes a parameter's index, which is 0 for an instance method's receiver. */
  private void markParameters(Set<Slot> slots, MethodNode callee, IntPredicate isShared) {
    List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(callee.desc)));
    if ((callee.access & Opcodes.ACC_STATIC) == 0) {
      types.add(0, Type.getObjectType(graph.getOwner(callee)));
    }
    int local = 0;
    for (int index = 0; index < types.size(); index++) {
      if (isShared.test(index)) {
        slots.add(new Slot(callee, local));
      }
      local += types.get(index).getSize();
    }
  }

  private boolean hasSharedResult(MethodNode callee) {
    return sharedSlots.contains(new Slot(callee, RESULT_INDEX));
  }

  private boolean readsStaticField(MethodNode callee) {
    Set<MethodNode> methods = graph.findTransitiveCallees(List.of(callee));
    methods.add(callee);
    return streamInstructions(methods)
        .anyMatch(instruction -> instruction.getOpcode() == Opcodes.GETSTATIC);
  }

  private static Stream<AbstractInsnNode> streamInstructions(Set<MethodNode> methods) {
    return methods.stream().flatMap(node -> Stream.of(node.instructions.toArray()));
  }

  @Override
  public BasicValue merge(BasicValue first, BasicValue second) {
    if (first.isReference() && second.isReference() && !first.equals(second)) {
      return Stream.of(SHARED, SHARED_ELEMENTS)
          .filter(List.of(first, second)::contains)
          .findFirst()
          .orElse(SHALLOW_COPY);
    }
    return super.merge(first, second);
  }

  private static boolean hasSharedContent(BasicValue value) {
    return SHARED.equals(value) || SHALLOW_COPY.equals(value);
  }

  private static @Nullable BasicValue markIfShared(@Nullable BasicValue value, boolean shared) {
    return shared && value != null && value.isReference() ? SHARED : value;
  }

  private void checkNotShared(AbstractInsnNode instruction, BasicValue changed, String change) {
    if (SHARED.equals(changed)) {
      throw createRefusal(
          instruction,
          change
              + ", which is shared between calls; keep values in the key's state or in local variables, fill a cache with computeIfAbsent, and reset the buffer of a ThreadLocal right after get(), with clear(), reset(), setLength(0) or Arrays.fill");
    }
  }
}
