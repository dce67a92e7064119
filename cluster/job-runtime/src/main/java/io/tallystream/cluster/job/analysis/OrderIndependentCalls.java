package io.tallystream.cluster.job.analysis;

import static io.tallystream.cluster.job.analysis.MethodAnalysis.findNextInstruction;
import static io.tallystream.cluster.job.analysis.MethodAnalysis.findPreviousInstruction;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Recognizes the iterations whose order does not reach a result, for {@link HashOrderAnalysis}. */
final class OrderIndependentCalls {
  private static final Pattern COMMUTATIVE_METHOD =
      Pattern.compile(
          "java/lang/(Long|Integer|Math)\\.(sum|min|max|addExact)|java/math/Big(Decimal|Integer)\\.(add|multiply)");
  private static final Pattern BOXING_METHOD =
      Pattern.compile("java/lang/(Long\\.(valueOf|longValue)|Integer\\.(valueOf|intValue))");
  private static final Pattern SORTING_METHOD =
      Pattern.compile("java/util/(\\w*List|Collections)\\.sort");

  /** Another comparator can have ties, which keep the order of the copied collection. */
  private static final Pattern NATURAL_COMPARATOR =
      Pattern.compile("java/util/.*\\.(naturalOrder|reverseOrder|comparingByKey)");

  private OrderIndependentCalls() {}

  static boolean isOrderIndependent(MethodInsnNode call, CallGraph graph) {
    return switch (call.name) {
      case "<init>", "collect" -> isSortedByNextStatement(call);
      case "reduce" ->
          findPreviousInstruction(call) instanceof InvokeDynamicInsnNode operator
              // With a BiFunction, the last argument is only the combiner.
              && !call.desc.contains("/BiFunction;")
              && operator.desc.startsWith("()")
              && (callsMethod(operator, COMMUTATIVE_METHOD)
                  || graph.listCallees(operator).stream()
                      .anyMatch(OrderIndependentCalls::isCommutative));
      default -> false;
    };
  }

  private static boolean isSortedByNextStatement(MethodInsnNode copy) {
    AbstractInsnNode store = findNextInstruction(copy);
    if (store != null && store.getOpcode() == Opcodes.CHECKCAST) {
      store = findNextInstruction(store);
    }
    AbstractInsnNode load = findNextInstruction(store);
    if (store instanceof FieldInsnNode
        && load instanceof VarInsnNode receiver
        && receiver.var == 0) {
      load = findNextInstruction(load);
    }
    AbstractInsnNode next = findNextInstruction(load);
    if (next != null
        && (next.getOpcode() == Opcodes.ACONST_NULL || callsMethod(next, NATURAL_COMPARATOR))) {
      next = findNextInstruction(next);
    }
    return accessSameVariable(store, load) && next != null && callsMethod(next, SORTING_METHOD);
  }

  private static boolean accessSameVariable(
      @Nullable AbstractInsnNode store, @Nullable AbstractInsnNode load) {
    if (store instanceof FieldInsnNode stored && load instanceof FieldInsnNode loaded) {
      return stored.owner.equals(loaded.owner) && stored.name.equals(loaded.name);
    }
    return store instanceof VarInsnNode stored
        && load instanceof VarInsnNode loaded
        && stored.var == loaded.var;
  }

  /** Returns whether {@code method} applies one commutative operation to its two parameters. */
  private static boolean isCommutative(MethodNode method) {
    List<AbstractInsnNode> instructions =
        Stream.of(method.instructions.toArray())
            .filter(
                instruction ->
                    instruction.getOpcode() >= 0 && !callsMethod(instruction, BOXING_METHOD))
            .toList();
    return instructions.size() == 4
        && instructions.get(0) instanceof VarInsnNode first
        && instructions.get(1) instanceof VarInsnNode second
        && first.var != second.var
        && (List.of(Opcodes.IADD, Opcodes.LADD).contains(instructions.get(2).getOpcode())
            || callsMethod(instructions.get(2), COMMUTATIVE_METHOD));
  }

  private static boolean callsMethod(AbstractInsnNode instruction, Pattern methodName) {
    return CallGraph.listTargets(instruction).stream()
        .anyMatch(target -> methodName.matcher(target.owner() + "." + target.name()).matches());
  }
}
