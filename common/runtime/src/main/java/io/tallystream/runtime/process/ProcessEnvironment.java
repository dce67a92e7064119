package io.tallystream.runtime.process;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.tallystream.runtime.AbstractNodeEnvironment;
import io.tallystream.runtime.AsyncObjectStores;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.MachineCpuTime;
import io.tallystream.runtime.Network;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.NodeRefusedException;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.net.NettyNetwork;
import io.tallystream.runtime.net.Sockets;
import io.tallystream.runtime.security.AdminSecret;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.TlsContext;
import io.tallystream.runtime.store.ObjectStoreProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The environment of a real node or client. A process may have several, each with its own event
 * loop. All threads are daemons; {@link #getTermination} tells a main thread when to exit.
 */
public final class ProcessEnvironment extends AbstractNodeEnvironment implements AutoCloseable {
  /** The exit status of a process that {@link #haltNode} stopped. */
  public static final int HALT_EXIT_STATUS = 70;

  /** The exit status of a node that no restart helps until its configuration is corrected. */
  public static final int CONFIGURATION_EXIT_STATUS = 2;

  /** The status with which {@code -XX:+ExitOnOutOfMemoryError} also ends a JVM. */
  private static final int OUT_OF_MEMORY_EXIT_STATUS = 3;

  private static final Logger LOG = LoggerFactory.getLogger(ProcessEnvironment.class);
  private static final long CLOSE_TIMEOUT_SECONDS = 10;
  private static final int OBJECT_STORE_THREAD_COUNT = 16;

  /**
   * The parameters of an environment.
   *
   * @param name the prefix of thread names
   * @param dataDirectory null for a client, which has no disk
   * @param haltsProcess whether {@link #haltNode} ends the JVM, or only this environment
   * @param credential makes every socket use mutual TLS; null allows only loopback listeners
   */
  public record Options(
      String name,
      @Nullable Path dataDirectory,
      int computeThreadCount,
      boolean haltsProcess,
      @Nullable Credential credential) {}

  private final Options options;
  private final @Nullable FileSystemDisk disk;
  private final @Nullable TlsContext tlsContext;
  private final long originNanos = System.nanoTime();
  private final List<ExecutorService> executors = new CopyOnWriteArrayList<>();
  private final List<SingleThreadIoEventLoop> ioLoops = new CopyOnWriteArrayList<>();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final ThreadLocal<Boolean> onOwnThread = ThreadLocal.withInitial(() -> false);
  private final EventLoop mainLoop;
  private final TaskExecutor computeExecutor;
  private final NettyNetwork network;
  private @Nullable AsyncObjectStores objectStores;
  private final List<ProcessEnvironment> networkThreads = new CopyOnWriteArrayList<>();
  private volatile long mainThreadId;
  private @Nullable CpuQuotaMeter cpuQuotaMeter;

  private ProcessEnvironment(Options options, @Nullable FileSystemDisk disk) {
    this(options, disk, options.credential() == null ? null : new TlsContext(options.credential()));
  }

  private ProcessEnvironment(
      Options options, @Nullable FileSystemDisk disk, @Nullable TlsContext tlsContext) {
    super(new SecureRandom());
    this.options = options;
    this.disk = disk;
    this.tlsContext = tlsContext;
    SingleThreadIoEventLoop ioLoop = createIoLoop("main");
    mainLoop = new ExecutorEventLoop(ioLoop, this::runGuarded, originNanos);
    mainLoop.execute(() -> mainThreadId = Thread.currentThread().getId());
    computeExecutor = createExecutor("compute", options.computeThreadCount());
    network = new NettyNetwork(ioLoop, this, tlsContext, this::runGuarded);
  }

  public static ProcessEnvironment createEnvironment(Options options) throws IOException {
    Path directory = options.dataDirectory();
    return new ProcessEnvironment(
        options, directory == null ? null : FileSystemDisk.openDirectory(directory));
  }

  /** Creates the environment of the only node of this process. */
  public static ProcessEnvironment createForNode(
      String name, Path dataDirectory, int computeThreadCount) throws IOException {
    return createEnvironment(new Options(name, dataDirectory, computeThreadCount, true, null));
  }

  /** Creates an environment without a disk, whose failure does not end the process. */
  public static ProcessEnvironment createForClient(String name) {
    return createForClient(name, null);
  }

  /** Like {@link #createForClient(String)}, with TLS unless {@code credential} is null. */
  public static ProcessEnvironment createForClient(String name, @Nullable Credential credential) {
    return new ProcessEnvironment(new Options(name, null, 1, false, credential), null);
  }

  /** Returns null if this environment has no credential. */
  public @Nullable TlsContext getTlsContext() {
    return tlsContext;
  }

  @Override
  public boolean isCredentialRevoked() {
    return tlsContext != null && tlsContext.isCredentialRevoked();
  }

  /**
   * Runs {@code action} on the main event loop, and waits for its result. On that loop's own
   * thread, it runs at once. A failure is thrown here and does not halt the node.
   */
  public <T> T callOnEventLoop(Callable<T> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Executor executor = isOnEventLoop() ? Runnable::run : mainLoop;
    executor.execute(
        () -> {
          try {
            result.complete(action.call());
          } catch (IOException failure) {
            result.completeExceptionally(new UncheckedIOException(failure.getMessage(), failure));
          } catch (Throwable failure) {
            result.completeExceptionally(failure);
          }
        });
    try {
      CompletableFuture.anyOf(result, termination).join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
    if (!result.isDone()) {
      throw new IllegalStateException("environment %s is closed".formatted(options.name()));
    }
    return result.join();
  }

  /** Throws on the main event loop, where a wait for that loop would never end. */
  public void checkMayBlock() {
    if (isOnEventLoop()) {
      throw new IllegalStateException(
          "this call waits, so a callback on the thread of %s must not make it"
              .formatted(options.name()));
    }
  }

  private boolean isOnEventLoop() {
    return Thread.currentThread().getId() == mainThreadId;
  }

  /** Returns a future that completes on {@link #close}, or fails with the cause of a halt. */
  public CompletableFuture<@Nullable Void> getTermination() {
    return termination.copy();
  }

  /** Sets how often the sockets of numerous sites are read; with 0, each frame wakes the loop. */
  public void setSitePollIntervalMillis(long intervalMillis) {
    mainLoop.execute(() -> network.configureSitePolling(intervalMillis, /* pollsAll= */ false));
  }

  /** Creates a socket loop with its own thread, which stops with this environment. */
  public SingleThreadIoEventLoop createIoLoop(String name) {
    SingleThreadIoEventLoop loop = Sockets.createLoop(createThreadFactory(name));
    ioLoops.add(loop);
    return loop;
  }

  @Override
  public EventLoop getEventLoop() {
    return mainLoop;
  }

  @Override
  public EventLoop createEventLoop(String name) {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(1, createThreadFactory(name));
    executor.setRemoveOnCancelPolicy(true);
    executors.add(executor);
    return new ExecutorEventLoop(executor, this::runGuarded, originNanos);
  }

  @Override
  public TaskExecutor getComputeExecutor() {
    return computeExecutor;
  }

  @Override
  public TaskExecutor createSerialExecutor(String name) {
    return createExecutor(name, 1);
  }

  @Override
  public AsyncObjectStores getObjectStores() {
    if (objectStores == null) {
      objectStores =
          new AsyncObjectStores(
              () -> createExecutor("object-store", OBJECT_STORE_THREAD_COUNT),
              () -> ServiceLoader.load(ObjectStoreProvider.class).findFirst().orElseThrow());
    }
    return objectStores;
  }

  /** See {@link NettyNetwork#requireNodeSecret}. */
  public void requireNodeSecret(AdminSecret secret) {
    mainLoop.execute(() -> network.requireNodeSecret(secret));
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public NodeEnvironment createNetworkThread(String name) {
    ProcessEnvironment thread =
        new ProcessEnvironment(
            new Options(
                name + "-" + options.name(), null, 1, options.haltsProcess(), options.credential()),
            null,
            tlsContext);
    thread.network.inheritIdentity(network);
    networkThreads.add(thread);
    return thread;
  }

  @Override
  public long readEventLoopCpuNanos() {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(mainThreadId);
  }

  @Override
  public FileSystemDisk getDisk() {
    if (disk == null) {
      throw new IllegalStateException("%s has no data directory".formatted(options.name()));
    }
    return disk;
  }

  @Override
  public MachineCpuTime readMachineCpuTime() {
    if (cpuQuotaMeter == null) {
      cpuQuotaMeter = new CpuQuotaMeter(Cgroup.listGroups());
    }
    return cpuQuotaMeter.applyQuotas(ProcStat.readCpuTime(), System.nanoTime() / 1000);
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void haltNode(Throwable cause) {
    if (termination.isDone()) {
      return;
    }
    try {
      if (cause instanceof NodeRefusedException) {
        LOG.error("{} stops: {}", options.name(), cause.getMessage());
      } else {
        LOG.error("{} stops: {}", options.name(), cause.toString(), cause);
      }
    } finally {
      if (options.haltsProcess()) {
        Runtime.getRuntime().halt(selectExitStatus(cause));
      }
    }
    termination.completeExceptionally(cause);
    stopThreads();
  }

  static int selectExitStatus(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof OutOfMemoryError) {
        return OUT_OF_MEMORY_EXIT_STATUS;
      }
    }
    return failure instanceof NodeRefusedException ? CONFIGURATION_EXIT_STATUS : HALT_EXIT_STATUS;
  }

  /** Closes all sockets and discards pending actions. Waits, unless on one of its own threads. */
  @Override
  public void close() {
    termination.complete(null);
    boolean mayWait = !onOwnThread.get();
    stopThreads();
    try {
      if (mayWait) {
        for (ExecutorService executor : executors) {
          executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
        for (SingleThreadIoEventLoop loop : ioLoops) {
          loop.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
      }
      if (disk != null) {
        disk.close();
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Stops the role code and starts to close all sockets. Running tasks are not interrupted. */
  public void closeSockets() {
    termination.complete(null);
    stopIoLoops();
  }

  private void stopThreads() {
    executors.forEach(ExecutorService::shutdownNow);
    stopIoLoops();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // close() awaits termination.
  private void stopIoLoops() {
    networkThreads.forEach(ProcessEnvironment::stopThreads);
    ioLoops.forEach(loop -> loop.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }

  /** Runs a callback of role code, unless the node has stopped, and halts if it throws. */
  public void runGuarded(Runnable action) {
    try {
      if (!termination.isDone()) {
        action.run();
      }
    } catch (Throwable failure) {
      haltNode(failure);
    }
  }

  private TaskExecutor createExecutor(String name, int threadCount) {
    PooledTaskExecutor executor =
        new PooledTaskExecutor(threadCount, createThreadFactory(name), mainLoop);
    executors.add(executor.getPool());
    return executor;
  }

  private ThreadFactory createThreadFactory(String name) {
    return body -> {
      Runnable markedBody =
          () -> {
            onOwnThread.set(true);
            body.run();
          };
      Thread thread = new FastThreadLocalThread(markedBody, name + "-" + options.name());
      thread.setDaemon(true);
      thread.setUncaughtExceptionHandler((failedThread, failure) -> haltNode(failure));
      return thread;
    };
  }
}
