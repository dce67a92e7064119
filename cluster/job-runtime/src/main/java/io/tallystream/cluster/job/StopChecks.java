package io.tallystream.cluster.job;

import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Inserts {@link StoppableThread#checkStopRequest} into each method and each loop of a class. */
final class StopChecks extends MethodVisitor {
  /** Whether this JVM lacks {@code Thread.stop}. */
  static final boolean IS_REQUIRED = Runtime.version().feature() >= 20;

  private final Set<Label> visitedLabels = new HashSet<>();

  private StopChecks(MethodVisitor writer) {
    super(Opcodes.ASM9, writer);
  }

  /**
   * Returns {@code bytecode} itself if it is malformed, or if the checks would make it too large.
   */
  static byte[] insertChecks(byte[] bytecode) {
    try {
      ClassWriter writer = new ClassWriter(0);
      new ClassReader(bytecode)
          .accept(
              new ClassVisitor(Opcodes.ASM9, writer) {
                @Override
                public MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] thrown) {
                  return new StopChecks(
                      super.visitMethod(access, name, descriptor, signature, thrown));
                }
              },
              0);
      return writer.toByteArray();
    } catch (IllegalArgumentException | IndexOutOfBoundsException failure) {
      return bytecode;
    }
  }

  @Override
  public void visitCode() {
    super.visitCode();
    insertCheck();
  }

  @Override
  public void visitLabel(Label label) {
    visitedLabels.add(label);
    super.visitLabel(label);
  }

  @Override
  public void visitJumpInsn(int opcode, Label target) {
    if (visitedLabels.contains(target)) {
      insertCheck();
    }
    super.visitJumpInsn(opcode, target);
  }

  /** The call uses no operand, so the stack map frames stay valid. */
  private void insertCheck() {
    super.visitMethodInsn(
        Opcodes.INVOKESTATIC,
        Type.getInternalName(StoppableThread.class),
        "checkStopRequest",
        "()V",
        false);
  }
}
