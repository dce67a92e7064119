package io.tallystream.cluster.job.analysis;

import io.tallystream.cluster.config.ConfigurationException;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;

/** A data-flow analysis of a job's bytecode, which runs on one method at a time. */
abstract class MethodAnalysis extends BasicInterpreter {
  MethodNode method = new MethodNode();
  private String className = "";

  MethodAnalysis() {
    super(Opcodes.ASM9);
  }

  void analyzeMethod(String owner, MethodNode node) {
    className = owner;
    method = node;
    try {
      new Analyzer<>(this).analyze(owner, node);
    } catch (AnalyzerException failure) {
      throw failure.getCause() instanceof ConfigurationException refusal
          ? refusal
          : new ConfigurationException(
              "%s has invalid bytecode: %s".formatted(getMethodName(), failure), failure);
    }
  }

  final String getMethodName() {
    return className + "." + method.name + method.desc;
  }

  final ConfigurationException createRefusal(AbstractInsnNode instruction, String problem) {
    AbstractInsnNode previous = instruction;
    while (previous != null && !(previous instanceof LineNumberNode)) {
      previous = previous.getPrevious();
    }
    int lineNumber = previous instanceof LineNumberNode line ? line.line : 0;
    return new ConfigurationException(
        "the job is nondeterministic: %s.%s (line %d) %s"
            .formatted(className.replace('/', '.'), method.name, lineNumber, problem));
  }

  static Optional<Class<?>> findClass(String internalName, ClassLoader loader) {
    try {
      return Optional.of(Class.forName(internalName.replace('/', '.'), false, loader));
    } catch (ClassNotFoundException | LinkageError unknown) {
      return Optional.empty();
    }
  }

  static @Nullable AbstractInsnNode findNextInstruction(@Nullable AbstractInsnNode start) {
    return findInstruction(start, AbstractInsnNode::getNext);
  }

  static @Nullable AbstractInsnNode findPreviousInstruction(AbstractInsnNode start) {
    return findInstruction(start, AbstractInsnNode::getPrevious);
  }

  /** Skips labels and line numbers. */
  private static @Nullable AbstractInsnNode findInstruction(
      @Nullable AbstractInsnNode start, UnaryOperator<AbstractInsnNode> step) {
    AbstractInsnNode current = start == null ? null : step.apply(start);
    while (current != null && current.getOpcode() < 0) {
      current = step.apply(current);
    }
    return current;
  }

  static BasicValue createValue(String internalName) {
    return new BasicValue(Type.getObjectType(internalName));
  }
}
