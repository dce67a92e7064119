package io.tallystream.cluster.job.analysis;

import io.tallystream.cluster.config.ConfigurationException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicValue;

/** Refuses a {@code GregorianCalendar} that keeps the clock's time from its constructor. */
final class CalendarAnalysis extends MethodAnalysis {
  private static final String CALENDAR_NAME = "java/util/GregorianCalendar";
  private static final Pattern REPLACES_TIME =
      Pattern.compile("java/util/(Gregorian)?Calendar\\.(setTime(InMillis)?\\(|clear\\(\\))");
  private static final Pattern READS_TIME =
      Pattern.compile("java/util/(Gregorian)?Calendar\\.(?!set|clear|<init>)");

  /** A value stands for the calendars that one instruction creates. */
  private final Set<BasicValue> resetCalendars = new HashSet<>();

  private final Map<BasicValue, ConfigurationException> refusalsByCalendar = new LinkedHashMap<>();

  private CalendarAnalysis() {}

  /** Throws a {@link ConfigurationException} that names the first such calendar. */
  static void checkClasses(List<ClassNode> classes) {
    CalendarAnalysis analysis = new CalendarAnalysis();
    for (ClassNode node : classes) {
      node.methods.forEach(method -> analysis.analyzeMethod(node.name, method));
    }
    analysis.refusalsByCalendar.keySet().forEach(analysis::checkTimeReplaced);
  }

  private void checkTimeReplaced(BasicValue calendar) {
    ConfigurationException refusal = refusalsByCalendar.get(calendar);
    if (refusal != null && !resetCalendars.contains(calendar)) {
      throw refusal;
    }
  }

  @Override
  public @Nullable BasicValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
    if (instruction instanceof TypeInsnNode allocation && allocation.desc.equals(CALENDAR_NAME)) {
      return createValue(getMethodName() + method.instructions.indexOf(instruction));
    }
    return super.newOperation(instruction);
  }

  @Override
  public @Nullable BasicValue naryOperation(
      AbstractInsnNode instruction, List<? extends BasicValue> arguments) throws AnalyzerException {
    BasicValue receiver = arguments.isEmpty() ? BasicValue.REFERENCE_VALUE : arguments.get(0);
    for (CallGraph.Target target : CallGraph.listTargets(instruction)) {
      String call = target.owner() + "." + target.name() + target.descriptor();
      if (call.startsWith(CALENDAR_NAME + ".<init>(L")) {
        refusalsByCalendar.putIfAbsent(
            receiver,
            createRefusal(
                instruction,
                "creates a GregorianCalendar with the clock's time; call its setTimeInMillis or clear() first, in the same method"));
      } else if (REPLACES_TIME.matcher(call).lookingAt()) {
        resetCalendars.add(receiver);
      } else if (READS_TIME.matcher(call).lookingAt()) {
        // The analyzer visits an instruction only after those that dominate it.
        checkTimeReplaced(receiver);
      }
    }
    return super.naryOperation(instruction, arguments);
  }
}
