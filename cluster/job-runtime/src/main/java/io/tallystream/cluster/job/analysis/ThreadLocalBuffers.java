package io.tallystream.cluster.job.analysis;

import static io.tallystream.cluster.job.analysis.MethodAnalysis.findNextInstruction;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Tells a buffer in a {@code ThreadLocal} from state, whose content a later call would read. */
final class ThreadLocalBuffers {
  private static final Set<String> THREAD_LOCAL_NAMES =
      Set.of("java/lang/ThreadLocal", "java/lang/InheritableThreadLocal");
  private static final Set<String> RESET_METHOD_NAMES = Set.of("clear", "reset");
  private static final Set<String> ZEROING_METHOD_NAMES = Set.of("setLength", "fill");

  private ThreadLocalBuffers() {}

  static boolean isThreadLocal(String internalName) {
    return THREAD_LOCAL_NAMES.contains(internalName);
  }

  /** Returns whether {@code get} returns an object that is reset at once. */
  static boolean returnsBuffer(MethodInsnNode get) {
    AbstractInsnNode next = findNextInstruction(get);
    if (next instanceof TypeInsnNode cast && cast.getOpcode() == Opcodes.CHECKCAST) {
      next = findNextInstruction(cast);
    }
    if (next instanceof VarInsnNode store && store.getOpcode() == Opcodes.ASTORE) {
      next = findNextInstruction(store);
      return next instanceof VarInsnNode load
          && load.getOpcode() == Opcodes.ALOAD
          && load.var == store.var
          && isReset(findNextInstruction(load));
    }
    return isReset(next);
  }

  /** Returns whether the instructions from {@code start} reset the object on the stack. */
  private static boolean isReset(@Nullable AbstractInsnNode start) {
    if (start instanceof MethodInsnNode call) {
      return RESET_METHOD_NAMES.contains(call.name);
    }
    return start != null
        && Set.of(Opcodes.ICONST_0, Opcodes.LCONST_0, Opcodes.DCONST_0, Opcodes.ACONST_NULL)
            .contains(start.getOpcode())
        && findNextInstruction(start) instanceof MethodInsnNode call
        && ZEROING_METHOD_NAMES.contains(call.name);
  }
}
