package io.tallystream.cluster.job;

import io.tallystream.engine.JobSandbox;

/** A thread on which a job's code with {@link StopChecks} can be stopped by any JVM. */
public final class StoppableThread extends Thread {
  private volatile boolean stopRequested;

  /** A {@code stackBytes} of 0 selects the JVM's default. */
  public StoppableThread(Runnable task, String name, long stackBytes) {
    super(null, task, name, stackBytes);
  }

  /** Makes every later {@link #checkStopRequest} on this thread throw. */
  public void requestStop() {
    stopRequested = true;
  }

  /** The call that {@link StopChecks} inserts. */
  public static void checkStopRequest() {
    if (Thread.currentThread() instanceof StoppableThread thread && thread.stopRequested) {
      throw new JobSandbox.LimitError("a call that was stopped");
    }
  }
}
