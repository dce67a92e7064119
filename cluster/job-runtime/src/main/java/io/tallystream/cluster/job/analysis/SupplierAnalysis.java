package io.tallystream.cluster.job.analysis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Decides whether a call of {@link Supplier#get} on a shared supplier returns a shared object. */
final class SupplierAnalysis {
  static final String SUPPLIER_NAME = Type.getInternalName(Supplier.class);

  private static final String OBJECT_NAME = Type.getInternalName(Object.class);
  private static final Pattern IMMUTABLE_LIBRARY_CLASS =
      Pattern.compile(
          "java/lang/(String|Long|Integer|Short|Byte|Double|Float|Boolean|Character)|java/(math|time)/.*"
              + "|java/util/(Currency|Locale|UUID|regex/Pattern)|io/tallystream/api/data/(Field|Schema)");

  /** In ascending order of sharing. */
  enum ResultKind {
    UNSHARED,
    /** A new object whose fields or elements may be shared. */
    SHALLOW_COPY,
    SHARED
  }

  private record SupplierResult(String typeName, ResultKind kind) {}

  private final CallGraph graph;
  private final List<ClassNode> classes;
  private final AllocationAnalysis allocations;
  private final ClassLoader loader;
  private final List<SupplierResult> results = new ArrayList<>();
  private final Map<AbstractInsnNode, SupplierResult> resultsByLambda = new HashMap<>();

  SupplierAnalysis(
      CallGraph graph,
      List<ClassNode> classes,
      AllocationAnalysis allocations,
      ClassLoader loader) {
    this.graph = graph;
    this.classes = classes;
    this.allocations = allocations;
    this.loader = loader;
    for (MethodNode method : graph.getMethods()) {
      addImplementation(method);
      method.instructions.forEach(this::addCreatedSupplier);
    }
  }

  /** Returns {@code SHARED} if no supplier of the job matches, since it is then a library's. */
  ResultKind classifyResult(MethodInsnNode call) {
    return streamPossibleResults(call)
        .map(SupplierResult::kind)
        .max(Comparator.naturalOrder())
        .orElse(ResultKind.SHARED);
  }

  /** Selects suppliers by the field that is the receiver, or else by the cast of the result. */
  private Stream<SupplierResult> streamPossibleResults(MethodInsnNode call) {
    if (call.getPrevious() instanceof FieldInsnNode field) {
      Set<AbstractInsnNode> sources = allocations.getSources(field);
      if (!sources.isEmpty() && resultsByLambda.keySet().containsAll(sources)) {
        return sources.stream().map(resultsByLambda::get);
      }
    }
    String castName =
        call.getNext() instanceof TypeInsnNode cast && cast.getOpcode() == Opcodes.CHECKCAST
            ? cast.desc
            : OBJECT_NAME;
    return results.stream()
        .filter(
            result ->
                isSubtype(result.typeName(), castName) || isSubtype(castName, result.typeName()));
  }

  private void addImplementation(MethodNode method) {
    String owner = graph.getOwner(method);
    if (method.name.equals("get")
        && method.desc.startsWith("()")
        && (method.access & (Opcodes.ACC_BRIDGE | Opcodes.ACC_ABSTRACT)) == 0
        && classes.stream()
            .anyMatch(node -> isSubtype(node.name, owner) && isSubtype(node.name, SUPPLIER_NAME))) {
      results.add(
          new SupplierResult(
              Type.getReturnType(method.desc).getInternalName(),
              classifySupplier(
                  List.of(method),
                  allocations.returnsNewObject(method),
                  Type.getObjectType(owner))));
    }
  }

  private void addCreatedSupplier(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call
        && call.desc.endsWith("/Supplier;")
        && graph.listCallees(call).isEmpty()) {
      // A library's supplier may memoize a factory.
      results.add(new SupplierResult(OBJECT_NAME, ResultKind.SHARED));
    } else if (instruction instanceof InvokeDynamicInsnNode lambda
        && isSubtype(Type.getReturnType(lambda.desc).getInternalName(), SUPPLIER_NAME)
        && !isJdkArgument(lambda)
        // LambdaMetafactory's third argument is the method's type before erasure.
        && lambda.bsmArgs.length > 2
        && lambda.bsmArgs[2] instanceof Type methodType) {
      SupplierResult result =
          new SupplierResult(
              methodType.getReturnType().getInternalName(),
              classifySupplier(
                  graph.listCallees(lambda),
                  allocations.returnsNewObject(lambda),
                  Type.getArgumentTypes(lambda.desc)));
      results.add(result);
      resultsByLambda.put(lambda, result);
    }
  }

  /** Returns whether only the JDK calls {@code lambda}, as in {@code orElseGet}. */
  private static boolean isJdkArgument(InvokeDynamicInsnNode lambda) {
    return MethodAnalysis.findNextInstruction(lambda) instanceof MethodInsnNode call
        && call.owner.startsWith("java/")
        && call.desc.contains(SUPPLIER_NAME + ";)");
  }

  private ResultKind classifySupplier(
      List<MethodNode> targets, boolean returnsNewObject, Type... capturedTypes) {
    Stream<Type> staticTypes =
        Stream.concat(targets.stream(), graph.findTransitiveCallees(targets).stream())
            .flatMap(method -> Stream.of(method.instructions.toArray()))
            .filter(instruction -> instruction.getOpcode() == Opcodes.GETSTATIC)
            .map(FieldInsnNode.class::cast)
            .filter(field -> !field.owner.startsWith("java/"))
            // The compiler's arrays for values() and switch never leave the generated code.
            .map(
                field ->
                    Type.getType(
                        field.name.startsWith("$") ? field.desc.replace("[", "") : field.desc));
    if (Stream.concat(Stream.of(capturedTypes), staticTypes)
        .distinct()
        .allMatch(type -> isImmutable(type, new HashSet<>()))) {
      return ResultKind.UNSHARED;
    }
    return returnsNewObject ? ResultKind.SHALLOW_COPY : ResultKind.SHARED;
  }

  private boolean isImmutable(Type type, Set<Type> visited) {
    if (type.getSort() != Type.OBJECT) {
      return type.getSort() != Type.ARRAY;
    }
    String name = type.getInternalName();
    if (IMMUTABLE_LIBRARY_CLASS.matcher(name).matches() || !visited.add(type)) {
      return true;
    }
    return isJobClass(name)
        && classes.stream()
            .filter(node -> isSubtype(node.name, name) || isSubtype(name, node.name))
            .allMatch(node -> hasOnlyImmutableFields(node, visited));
  }

  private boolean hasOnlyImmutableFields(ClassNode node, Set<Type> visited) {
    return (node.superName.matches("java/lang/(Object|Record|Enum)") || isJobClass(node.superName))
        && node.fields.stream()
            .filter(field -> (field.access & Opcodes.ACC_STATIC) == 0)
            .allMatch(
                field ->
                    (field.access & Opcodes.ACC_FINAL) != 0
                        && isImmutable(Type.getType(field.desc), visited));
  }

  private boolean isJobClass(String name) {
    return classes.stream()
        .anyMatch(node -> node.name.equals(name) && (node.access & Opcodes.ACC_INTERFACE) == 0);
  }

  /** Loads the classes, since an interface that only lambdas implement is not scanned. */
  private boolean isSubtype(String name, String supertypeName) {
    return MethodAnalysis.findClass(supertypeName, loader)
        .flatMap(
            supertype -> MethodAnalysis.findClass(name, loader).map(supertype::isAssignableFrom))
        .orElse(false);
  }
}
