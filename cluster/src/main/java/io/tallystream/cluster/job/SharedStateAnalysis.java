package io.tallystream.cluster.job;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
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
 * static field, its own instance or a captured variable. A cache may use {@code computeIfAbsent}.
 *
 * <p>Static fields may be assigned only by static initializers, because versions share classes.
 */
final class SharedStateAnalysis extends MethodAnalysis {
  private static final BasicValue SHARED = createValue("tallystream/Shared");

  /** An iterator that belongs to the call, over elements that are shared. */
  private static final BasicValue ITERATOR = createValue("tallystream/SharedElementIterator");

  private static final int RESULT_INDEX = -1;

  private static final Pattern CHANGES_FIRST_ARGUMENT =
      Pattern.compile(
          String.join(
              "|",
              "java/util/concurrent/atomic/\\w+\\.(\\w*And\\w+|set\\w*|lazySet|add|accumulate|increment|decrement|\\w*[rR]eset)",
              "java/util/(concurrent/)?\\w*(Collection|List|Set|Map|Queue|Deque|Vector|Stack|Hashtable)\\."
                  + "((add|put|remove|offer|poll|replace|retain)\\w*|set|clear|merge|compute|computeIfPresent|push|pop|sort)",
              "java/util/(Random|SplittableRandom|random/RandomGenerator|Iterator)\\.(next\\w*|ints|longs|doubles)",
              "java/util/(Arrays|Collections)\\.(fill|sort|reverse|rotate|swap|shuffle|addAll)",
              "java/lang/StringBu(ilder|ffer)\\.(append|insert|delete\\w*|set\\w+|replace|reverse)"));
  private static final Pattern RETURNS_CONTENT =
      Pattern.compile(
          "java/(util/.*|lang/Iterable)\\.(get|getOrDefault|getValue|computeIfAbsent|peek|keySet|values|entrySet)");

  /** A method's local variable at its start, or its result. */
  private record Slot(MethodNode method, int index) {}

  private final CallGraph graph;
  private final List<MethodNode> functions;

  /** The functions and the methods that they call. */
  private final Set<MethodNode> functionCode;

  private final Set<Slot> sharedSlots = new HashSet<>();

  private SharedStateAnalysis(CallGraph graph) {
    this.graph = graph;
    functions = graph.listFunctions();
    functionCode = graph.findTransitiveCallees(functions);
    functionCode.addAll(functions);
    graph.getMethods().forEach(caller -> caller.instructions.forEach(this::markCapturedVariables));
  }

  /** Marks the parameters in which a function receives the variables that its lambda captured. */
  private void markCapturedVariables(AbstractInsnNode instruction) {
    if (instruction instanceof InvokeDynamicInsnNode lambda) {
      for (MethodNode callee : graph.listCallees(lambda)) {
        if (functions.contains(callee)) {
          int local = 0;
          for (Type capturedType : Type.getArgumentTypes(lambda.desc)) {
            sharedSlots.add(new Slot(callee, local));
            local += capturedType.getSize();
          }
        }
      }
    }
  }

  /** Throws a {@code ConfigurationException} that names the first such change. */
  static void checkClasses(List<ClassNode> classes) {
    CallGraph graph = new CallGraph(classes);
    SharedStateAnalysis analysis = new SharedStateAnalysis(graph);
    int previousCount;
    do {
      previousCount = analysis.sharedSlots.size();
      graph.getMethods().forEach(method -> analysis.analyzeMethod(graph.getOwner(method), method));
    } while (analysis.sharedSlots.size() > previousCount);
  }

  @Override
  public @Nullable BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    return markIfShared(
        newValue(type),
        (isInstanceMethod && local == 0 && functions.contains(method))
            || sharedSlots.contains(new Slot(method, local)));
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
    }
    // A compiler's own caches have names that start with a dollar sign.
    if (opcode == Opcodes.PUTSTATIC
        && !method.name.equals("<clinit>")
        && !((FieldInsnNode) instruction).name.startsWith("$")) {
      checkNotShared(
          instruction, SHARED, "assigns the static field " + ((FieldInsnNode) instruction).name);
    }
    return markIfShared(
        super.unaryOperation(instruction, value),
        SHARED.equals(value) && (opcode == Opcodes.GETFIELD || opcode == Opcodes.CHECKCAST));
  }

  @Override
  public @Nullable BasicValue binaryOperation(
      AbstractInsnNode instruction, BasicValue first, BasicValue second) throws AnalyzerException {
    if (instruction instanceof FieldInsnNode field) {
      checkNotShared(instruction, first, "assigns the field " + field.name);
    }
    return markIfShared(super.binaryOperation(instruction, first, second), SHARED.equals(first));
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
    if (instruction instanceof MethodInsnNode call
        && call.owner.startsWith("java/")
        && !arguments.isEmpty()) {
      if (call.name.equals("iterator") && SHARED.equals(arguments.get(0))) {
        return ITERATOR;
      }
      if (call.name.equals("next") && ITERATOR.equals(arguments.get(0))) {
        return SHARED;
      }
    }
    boolean returnsShared = false;
    if (!arguments.isEmpty() && SHARED.equals(arguments.get(0))) {
      for (CallGraph.Target target : CallGraph.listTargets(instruction)) {
        String name = target.owner() + "." + target.name();
        if (CHANGES_FIRST_ARGUMENT.matcher(name).matches()) {
          checkNotShared(
              instruction, SHARED, "calls %s on an object".formatted(name.replace('/', '.')));
        }
        returnsShared |= RETURNS_CONTENT.matcher(name).matches();
      }
    }
    for (MethodNode callee : graph.listCallees(instruction)) {
      int local = 0;
      for (BasicValue argument : arguments) {
        if (SHARED.equals(argument)) {
          sharedSlots.add(new Slot(callee, local));
        }
        local += argument.getSize();
      }
      returnsShared |= sharedSlots.contains(new Slot(callee, RESULT_INDEX));
    }
    return markIfShared(super.naryOperation(instruction, arguments), returnsShared);
  }

  @Override
  public BasicValue merge(BasicValue first, BasicValue second) {
    if (!first.isReference() || !second.isReference() || first.equals(second)) {
      return super.merge(first, second);
    }
    return SHARED.equals(first) || SHARED.equals(second) ? SHARED : ITERATOR;
  }

  private static @Nullable BasicValue markIfShared(@Nullable BasicValue value, boolean shared) {
    return shared && value != null && value.isReference() ? SHARED : value;
  }

  private void checkNotShared(AbstractInsnNode instruction, BasicValue changed, String change) {
    if (SHARED.equals(changed)) {
      throw createRefusal(
          instruction,
          change
              + ", which is shared between calls; keep values in the key's state or in local variables, and fill a cache with computeIfAbsent");
    }
  }
}
