package io.tallystream.worker.execution;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The map tasks that have not started, oldest batch first. */
final class MapQueue<T> {
  /** The tasks of one launch, which send their output to the same {@code recipients}. */
  private record Launch<T>(List<String> recipients, ArrayDeque<T> tasks) {}

  private final TreeMap<Long, ArrayDeque<Launch<T>>> launchesByBatch = new TreeMap<>();
  private int taskCount;

  int getTaskCount() {
    return taskCount;
  }

  void addTasks(long batch, List<String> recipients, List<T> tasks) {
    if (!tasks.isEmpty()) {
      launchesByBatch
          .computeIfAbsent(batch, key -> new ArrayDeque<>())
          .add(new Launch<>(recipients, new ArrayDeque<>(tasks)));
      taskCount += tasks.size();
    }
  }

  /** Removes the first task whose recipients all have capacity, or returns null. */
  @Nullable T takeTask(Predicate<String> hasCapacity) {
    for (Iterator<ArrayDeque<Launch<T>>> batches = launchesByBatch.values().iterator();
        batches.hasNext(); ) {
      ArrayDeque<Launch<T>> batch = batches.next();
      for (Iterator<Launch<T>> launches = batch.iterator(); launches.hasNext(); ) {
        Launch<T> launch = launches.next();
        if (launch.recipients.stream().allMatch(hasCapacity)) {
          T task = launch.tasks.remove();
          taskCount--;
          if (launch.tasks.isEmpty()) {
            launches.remove();
          }
          if (batch.isEmpty()) {
            batches.remove();
          }
          return task;
        }
      }
    }
    return null;
  }

  /** Removes the tasks of the batches up to {@code lastBatch}, and returns their number. */
  int cancelTasks(long lastBatch) {
    int previousCount = taskCount;
    while (!launchesByBatch.isEmpty() && launchesByBatch.firstKey() <= lastBatch) {
      launchesByBatch
          .pollFirstEntry()
          .getValue()
          .forEach(launch -> taskCount -= launch.tasks.size());
    }
    return previousCount - taskCount;
  }
}
