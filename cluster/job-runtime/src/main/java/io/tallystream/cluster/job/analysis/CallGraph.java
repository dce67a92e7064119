package io.tallystream.cluster.job.analysis;

import io.tallystream.api.job.Row;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The calls between the methods of a job's own classes. Creating a lambda counts as calling it. */
final class CallGraph {
  /** The method that an instruction names. */
  record Target(String owner, String name, String descriptor) {}

  private final Map<String, ClassNode> classesByName = new HashMap<>();
  private final Map<MethodNode, String> ownersByMethod = new LinkedHashMap<>();
  private final Map<String, List<MethodNode>> methodsBySignature = new HashMap<>();

  CallGraph(List<ClassNode> classes) {
    for (ClassNode node : classes) {
      classesByName.put(node.name, node);
      for (MethodNode method : node.methods) {
        ownersByMethod.put(method, node.name);
        methodsBySignature
            .computeIfAbsent(method.name + method.desc, key -> new ArrayList<>())
            .add(method);
      }
    }
  }

  static List<Target> listTargets(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return List.of(new Target(call.owner, call.name, call.desc));
    }
    return instruction instanceof InvokeDynamicInsnNode lambda
        ? Stream.of(lambda.bsmArgs)
            .filter(Handle.class::isInstance)
            .map(Handle.class::cast)
            .map(handle -> new Target(handle.getOwner(), handle.getName(), handle.getDesc()))
            .toList()
        : List.of();
  }

  Set<MethodNode> getMethods() {
    return ownersByMethod.keySet();
  }

  String getOwner(MethodNode method) {
    return Objects.requireNonNull(ownersByMethod.get(method));
  }

  /**
   * Returns the first class, from the owner of {@code call} up through its superclasses, that
   * declares the method or is not one of the job's own.
   */
  String resolveOwner(MethodInsnNode call) {
    String owner = call.owner;
    ClassNode node = classesByName.get(owner);
    while (node != null
        && node.methods.stream()
            .noneMatch(method -> method.name.equals(call.name) && method.desc.equals(call.desc))) {
      owner = node.superName;
      node = classesByName.get(owner);
    }
    return owner;
  }

  /** Returns the methods that an instruction may run, including inherited and overriding ones. */
  List<MethodNode> listCallees(AbstractInsnNode instruction) {
    List<MethodNode> callees = new ArrayList<>();
    for (Target target : listTargets(instruction)) {
      for (MethodNode method :
          methodsBySignature.getOrDefault(target.name() + target.descriptor(), List.of())) {
        if (isSubtype(getOwner(method), target.owner())
            || isSubtype(target.owner(), getOwner(method))) {
          callees.add(method);
        }
      }
    }
    return callees;
  }

  /**
   * Returns the methods that the engine calls: those with a {@link Row} that no other one calls.
   */
  List<MethodNode> listFunctions() {
    List<MethodNode> rowMethods =
        getMethods().stream()
            .filter(
                method ->
                    List.of(Type.getArgumentTypes(method.desc)).contains(Type.getType(Row.class)))
            .toList();
    Set<MethodNode> callees = findTransitiveCallees(rowMethods);
    return rowMethods.stream()
        .filter(method -> !callees.contains(method) && !method.name.equals("<init>"))
        .toList();
  }

  Set<MethodNode> findTransitiveCallees(Collection<MethodNode> callers) {
    Set<MethodNode> callees = new LinkedHashSet<>();
    Deque<MethodNode> pending = new ArrayDeque<>(callers);
    while (!pending.isEmpty()) {
      for (AbstractInsnNode instruction : pending.removeFirst().instructions) {
        listCallees(instruction).stream().filter(callees::add).forEach(pending::addLast);
      }
    }
    return callees;
  }

  private boolean isSubtype(String className, String supertypeName) {
    ClassNode node = classesByName.get(className);
    return className.equals(supertypeName)
        || (node != null
            && Stream.concat(Stream.of(node.superName), node.interfaces.stream())
                .anyMatch(parent -> isSubtype(parent, supertypeName)));
  }
}
