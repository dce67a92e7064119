package io.tallystream.cluster.job.analysis;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Finds the instructions that produce the values of a job's fields and its methods' results. */
final class AllocationAnalysis extends SourceInterpreter {
  private static final Set<Integer> UNSHARED_RESULT_OPCODES =
      Set.of(ACONST_NULL, NEW, NEWARRAY, ANEWARRAY, MULTIANEWARRAY);
  private static final Pattern ALLOCATING_METHOD =
      Pattern.compile("<init>|clone|copyOf(Range)?|toArray|collect|noneOf|allOf");

  private final CallGraph graph;
  private final Map<MethodNode, Set<AbstractInsnNode>> sourcesByMethod = new HashMap<>();

  /** The key omits the owner, since an instruction may name a subclass. */
  private final Map<String, Set<AbstractInsnNode>> sourcesByField = new HashMap<>();

  private Set<AbstractInsnNode> resultSources = new HashSet<>();

  private AllocationAnalysis(CallGraph graph) {
    super(Opcodes.ASM9);
    this.graph = graph;
  }

  static AllocationAnalysis analyzeMethods(CallGraph graph) {
    AllocationAnalysis analysis = new AllocationAnalysis(graph);
    graph.getMethods().forEach(analysis::analyzeMethod);
    return analysis;
  }

  private void analyzeMethod(MethodNode method) {
    resultSources = new HashSet<>();
    sourcesByMethod.put(method, resultSources);
    try {
      new Analyzer<>(this).analyze(graph.getOwner(method), method);
    } catch (AnalyzerException invalidBytecode) {
      // SharedStateAnalysis reports it.
      resultSources.add(new InsnNode(NOP));
    }
  }

  Set<AbstractInsnNode> getSources(FieldInsnNode field) {
    return sourcesByField.computeIfAbsent(field.name + field.desc, key -> new HashSet<>());
  }

  boolean isAssignedOnlyNewObjects(FieldInsnNode field) {
    return getSources(field).stream().allMatch(source -> isAllocation(source, new HashSet<>()));
  }

  /** {@code call} is a method call or the creation of a lambda. */
  boolean returnsNewObject(AbstractInsnNode call) {
    return returnsNewObject(call, new HashSet<>());
  }

  boolean returnsNewObject(MethodNode method) {
    return returnsNewObject(method, new HashSet<>());
  }

  private boolean returnsNewObject(AbstractInsnNode call, Set<MethodNode> visited) {
    List<MethodNode> callees = graph.listCallees(call);
    return callees.isEmpty()
        ? CallGraph.listTargets(call).stream()
            .anyMatch(target -> ALLOCATING_METHOD.matcher(target.name()).matches())
        : callees.stream().allMatch(callee -> returnsNewObject(callee, visited));
  }

  private boolean returnsNewObject(MethodNode method, Set<MethodNode> visited) {
    return !visited.add(method)
        || sourcesByMethod.getOrDefault(method, Set.of()).stream()
            .allMatch(source -> isAllocation(source, visited));
  }

  private boolean isAllocation(AbstractInsnNode source, Set<MethodNode> visited) {
    return UNSHARED_RESULT_OPCODES.contains(source.getOpcode())
        || (source instanceof MethodInsnNode && returnsNewObject(source, visited));
  }

  @Override
  public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    // Without a source instruction, a merge with a new object would hide the parameter.
    return new SourceValue(type.getSize(), new InsnNode(NOP));
  }

  @Override
  public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
    return value;
  }

  @Override
  public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
    if (instruction.getOpcode() == PUTSTATIC) {
      getSources((FieldInsnNode) instruction).addAll(value.insns);
    }
    return instruction.getOpcode() == CHECKCAST ? value : super.unaryOperation(instruction, value);
  }

  @Override
  public SourceValue binaryOperation(
      AbstractInsnNode instruction, SourceValue first, SourceValue second) {
    if (instruction instanceof FieldInsnNode field) {
      getSources(field).addAll(second.insns);
    }
    return super.binaryOperation(instruction, first, second);
  }

  @Override
  public void returnOperation(
      AbstractInsnNode instruction, SourceValue value, SourceValue expected) {
    resultSources.addAll(value.insns);
  }
}
