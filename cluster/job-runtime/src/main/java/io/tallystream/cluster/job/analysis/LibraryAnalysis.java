package io.tallystream.cluster.job.analysis;

import io.tallystream.cluster.job.analysis.CallGraph.Target;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;

/**
 * Finds the counters and sums that a call of a library updates: the numeric fields of its receiver,
 * of that object's parts and of classes, whose new value is computed from the old one.
 *
 * <p>A field that any of the job's calls overwrites belongs to a buffer. A method that takes a lock
 * is skipped, because thread-safe caches count their entries there.
 */
final class LibraryAnalysis {
  private static final Pattern PLATFORM_CLASS =
      Pattern.compile("\\[|(javax?|jdk|sun|io/tallystream/api)/");
  private static final BasicValue PERSISTENT = MethodAnalysis.createValue("tallystream/Persistent");

  private final ClassLoader loader;
  private final Map<String, Optional<ClassNode>> classesByName = new HashMap<>();
  private final Map<Target, Effects> effectsByMethod = new HashMap<>();
  private final Map<MethodInsnNode, Set<String>> accumulatedFieldsByCall = new HashMap<>();
  private final Set<String> overwrittenFields = new HashSet<>();

  LibraryAnalysis(ClassLoader loader) {
    this.loader = loader;
  }

  /** Analyzes a call that the job's functions make. */
  void addCall(MethodInsnNode call) {
    Set<String> accumulatedFields = new LinkedHashSet<>();
    Set<Target> seenMethods = new HashSet<>();
    Deque<Target> pendingMethods = new ArrayDeque<>(CallGraph.listTargets(call));
    while (!pendingMethods.isEmpty()) {
      Target target = pendingMethods.removeFirst();
      if (!target.name().equals("<init>") && seenMethods.add(target)) {
        Effects effects = effectsByMethod.computeIfAbsent(target, this::analyzeMethod);
        accumulatedFields.addAll(effects.accumulatedFields);
        overwrittenFields.addAll(effects.overwrittenFields);
        pendingMethods.addAll(effects.callees);
      }
    }
    accumulatedFieldsByCall.put(call, accumulatedFields);
  }

  /** Returns the name of such a field. Every call of the job must have been added. */
  Optional<String> findAccumulatedField(MethodInsnNode call) {
    return accumulatedFieldsByCall.getOrDefault(call, Set.of()).stream()
        .filter(field -> !overwrittenFields.contains(field))
        .findFirst();
  }

  private Effects analyzeMethod(Target target) {
    Optional<ClassNode> owner = findClass(target.owner());
    while (owner.isPresent()) {
      for (MethodNode method : owner.get().methods) {
        if (method.name.equals(target.name()) && method.desc.equals(target.descriptor())) {
          return takesLock(method) ? new Effects() : computeEffects(owner.get().name, method);
        }
      }
      owner = findClass(owner.get().superName);
    }
    return new Effects();
  }

  private Effects computeEffects(String owner, MethodNode method) {
    Effects effects = new Effects();
    try {
      new Analyzer<>(effects).analyze(owner, method);
      return effects;
    } catch (AnalyzerException invalidBytecode) {
      // The JVM's verifier refuses that method if the job ever runs it.
      return new Effects();
    }
  }

  private static boolean takesLock(MethodNode method) {
    return (method.access & Opcodes.ACC_SYNCHRONIZED) != 0
        || Stream.of(method.instructions.toArray())
            .anyMatch(
                instruction ->
                    instruction.getOpcode() == Opcodes.MONITORENTER
                        || (instruction instanceof MethodInsnNode call
                            && call.name.matches("(try|write)?[lL]ock|compareAnd\\w+")));
  }

  private Optional<ClassNode> findClass(String internalName) {
    return PLATFORM_CLASS.matcher(internalName).lookingAt()
        ? Optional.empty()
        : classesByName.computeIfAbsent(internalName, this::readClass);
  }

  private Optional<ClassNode> readClass(String internalName) {
    try (InputStream bytecode = loader.getResourceAsStream(internalName + ".class")) {
      if (bytecode == null) {
        return Optional.empty();
      }
      ClassNode node = new ClassNode();
      new ClassReader(bytecode).accept(node, ClassReader.SKIP_FRAMES | ClassReader.SKIP_DEBUG);
      return Optional.of(node);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the field's name with its declaring class, which an instruction need not name. */
  private String resolveField(FieldInsnNode field) {
    String owner = field.owner;
    Optional<ClassNode> node = findClass(owner);
    while (node.isPresent()
        && node.get().fields.stream().noneMatch(declared -> declared.name.equals(field.name))) {
      owner = node.get().superName;
      node = findClass(owner);
    }
    return owner.replace('/', '.') + "." + field.name;
  }

  /** What one method does to its receiver, to that object's parts and to static fields. */
  private final class Effects extends BasicInterpreter {
    final Set<String> accumulatedFields = new LinkedHashSet<>();
    final Set<String> overwrittenFields = new HashSet<>();
    final Set<Target> callees = new LinkedHashSet<>();

    Effects() {
      super(Opcodes.ASM9);
    }

    @Override
    public @Nullable BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return isInstanceMethod && local == 0 ? PERSISTENT : newValue(type);
    }

    @Override
    public @Nullable BasicValue newOperation(AbstractInsnNode instruction)
        throws AnalyzerException {
      BasicValue result = super.newOperation(instruction);
      return instruction instanceof FieldInsnNode ? markPersistent(result) : result;
    }

    @Override
    public @Nullable BasicValue unaryOperation(AbstractInsnNode instruction, BasicValue value)
        throws AnalyzerException {
      BasicValue result = super.unaryOperation(instruction, value);
      if (instruction.getOpcode() == Opcodes.PUTSTATIC) {
        recordWrite((FieldInsnNode) instruction);
      } else if (PERSISTENT.equals(value) && instruction instanceof FieldInsnNode) {
        return markPersistent(result);
      }
      return result;
    }

    @Override
    public @Nullable BasicValue binaryOperation(
        AbstractInsnNode instruction, BasicValue first, BasicValue second)
        throws AnalyzerException {
      if (PERSISTENT.equals(first) && instruction instanceof FieldInsnNode field) {
        recordWrite(field);
      }
      return super.binaryOperation(instruction, first, second);
    }

    @Override
    public @Nullable BasicValue naryOperation(
        AbstractInsnNode instruction, List<? extends BasicValue> arguments)
        throws AnalyzerException {
      if (instruction instanceof MethodInsnNode
          && instruction.getOpcode() != Opcodes.INVOKESTATIC
          && PERSISTENT.equals(arguments.get(0))) {
        callees.addAll(CallGraph.listTargets(instruction));
      }
      return super.naryOperation(instruction, arguments);
    }

    private @Nullable BasicValue markPersistent(@Nullable BasicValue value) {
      return value != null && value.isReference() ? PERSISTENT : value;
    }

    private void recordWrite(FieldInsnNode field) {
      String name = resolveField(field);
      AbstractInsnNode source = MethodAnalysis.findPreviousInstruction(field);
      // A prefix increment duplicates its result, and a narrow field converts it.
      while (source != null
          && (hasOpcodeIn(source, Opcodes.DUP, Opcodes.DUP2_X2)
              || hasOpcodeIn(source, Opcodes.I2L, Opcodes.I2S))) {
        source = MethodAnalysis.findPreviousInstruction(source);
      }
      boolean isAccumulated =
          source != null
              && hasOpcodeIn(source, Opcodes.IADD, Opcodes.DMUL)
              && isReadInStatement(field);
      (isAccumulated ? accumulatedFields : overwrittenFields).add(name);
    }
  }

  /** Tells {@code count += 1} from the lazy initialization {@code if (hash == 0) hash = a + b}. */
  private static boolean isReadInStatement(FieldInsnNode write) {
    AbstractInsnNode previous = write.getPrevious();
    while (previous != null && previous.getType() != AbstractInsnNode.JUMP_INSN) {
      if (previous instanceof FieldInsnNode field && field.name.equals(write.name)) {
        return field.getOpcode() == Opcodes.GETFIELD || field.getOpcode() == Opcodes.GETSTATIC;
      }
      previous = previous.getPrevious();
    }
    return false;
  }

  private static boolean hasOpcodeIn(AbstractInsnNode instruction, int first, int last) {
    return instruction.getOpcode() >= first && instruction.getOpcode() <= last;
  }
}
