package io.tallystream.cluster.job;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Decides whether every {@link Supplier} of a job is a factory, which returns a new object. */
final class SupplierAnalysis extends SourceInterpreter {
  static final String SUPPLIER_NAME = Type.getInternalName(Supplier.class);

  private static final Set<Integer> ALLOCATION_OPCODES =
      Set.of(Opcodes.NEW, Opcodes.NEWARRAY, Opcodes.ANEWARRAY, Opcodes.MULTIANEWARRAY);

  private boolean returnsOnlyNewObjects = true;

  private SupplierAnalysis() {
    super(Opcodes.ASM9);
  }

  /** Returns false if {@code classes} define no supplier, since any other one is a library's. */
  static boolean hasOnlyFactories(CallGraph graph, List<ClassNode> classes) {
    List<AbstractInsnNode> sources =
        graph.getMethods().stream()
            .flatMap(method -> Stream.of(method.instructions.toArray()))
            .filter(instruction -> createsSupplier(graph, instruction))
            .toList();
    return !sources.isEmpty()
        && classes.stream().noneMatch(node -> node.interfaces.contains(SUPPLIER_NAME))
        && sources.stream()
            .allMatch(
                source ->
                    source instanceof InvokeDynamicInsnNode lambda
                        && isFactory(graph, lambda)
                        && !readsExistingObject(graph, lambda));
  }

  /** Includes a call that returns a library's supplier, which may memoize a factory. */
  private static boolean createsSupplier(CallGraph graph, AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return call.desc.endsWith("/Supplier;") && graph.listCallees(call).isEmpty();
    }
    return instruction instanceof InvokeDynamicInsnNode lambda
        && lambda.desc.endsWith("/Supplier;")
        && !isJdkArgument(lambda);
  }

  /** Returns whether only the JDK calls {@code lambda}, as in {@code orElseGet}. */
  private static boolean isJdkArgument(InvokeDynamicInsnNode lambda) {
    AbstractInsnNode next = lambda.getNext();
    while (next != null && next.getOpcode() < 0) {
      next = next.getNext();
    }
    return next instanceof MethodInsnNode call
        && call.owner.startsWith("java/")
        && call.desc.contains(SUPPLIER_NAME + ";)");
  }

  private static boolean isFactory(CallGraph graph, InvokeDynamicInsnNode lambda) {
    List<MethodNode> targets = graph.listCallees(lambda);
    return CallGraph.listTargets(lambda).stream().anyMatch(target -> target.name().equals("<init>"))
        || (!targets.isEmpty()
            && targets.stream()
                .allMatch(target -> returnsNewObject(graph.getOwner(target), target)));
  }

  /** Returns whether the result of {@code lambda} may contain a captured or static object. */
  private static boolean readsExistingObject(CallGraph graph, InvokeDynamicInsnNode lambda) {
    List<MethodNode> targets = graph.listCallees(lambda);
    Stream<Type> staticTypes =
        Stream.concat(targets.stream(), graph.findTransitiveCallees(targets).stream())
            .flatMap(method -> Stream.of(method.instructions.toArray()))
            .filter(instruction -> instruction.getOpcode() == Opcodes.GETSTATIC)
            .map(FieldInsnNode.class::cast)
            .filter(field -> !field.owner.startsWith("java/"))
            .map(field -> Type.getType(field.desc));
    return Stream.concat(Stream.of(Type.getArgumentTypes(lambda.desc)), staticTypes)
        .anyMatch(type -> type.getSort() == Type.ARRAY || type.getSort() == Type.OBJECT);
  }

  private static boolean returnsNewObject(String owner, MethodNode method) {
    SupplierAnalysis analysis = new SupplierAnalysis();
    try {
      return new Analyzer<>(analysis).analyze(owner, method).length > 0
          && analysis.returnsOnlyNewObjects;
    } catch (AnalyzerException invalidBytecode) {
      // SharedStateAnalysis reports it.
      return false;
    }
  }

  @Override
  public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    // Without a source instruction, a merge with a new object would hide the parameter.
    return new SourceValue(type.getSize(), new InsnNode(Opcodes.NOP));
  }

  @Override
  public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
    return value;
  }

  @Override
  public void returnOperation(
      AbstractInsnNode instruction, SourceValue value, SourceValue expected) {
    returnsOnlyNewObjects &=
        value.insns.stream().allMatch(source -> ALLOCATION_OPCODES.contains(source.getOpcode()));
  }
}
