package io.tallystream.worker.execution;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.JobCompiler;
import io.tallystream.engine.JobSandbox;
import io.tallystream.engine.JobSandbox.Limit;
import io.tallystream.http.HttpRoutes;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.NetworkMessenger;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.ingest.SiteRedirector;
import io.tallystream.worker.polling.PollDispatcher;
import io.tallystream.worker.storage.StorageService;
import io.tallystream.worker.storage.WorkerStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A real executor and its storage. Every block is readable, and the test may alter the job. */
final class TestExecutor implements JobSandbox {
  final String name;
  final SimulatedHost host;
  final CallOverrides jobOverrides = new CallOverrides();
  final CallOverrides storageOverrides = new CallOverrides();
  final HttpRoutes routes = new HttpRoutes();
  final List<Limit> limits = new ArrayList<>();
  final List<IsolatedRunRequest> isolatedRuns = new ArrayList<>();

  /** What an isolated run finds; null if its child process is lost. */
  IsolatedRunResult isolatedRunResult = IsolatedRunResult.getDefaultInstance();

  TestExecutor(ExecutorCluster cluster, ClusterSpec spec, String name) {
    this.name = name;
    storageOverrides.replaceMethod(
        "createBlockReader",
        arguments ->
            (WorkerStorage.Reader)
                () -> List.of(cluster.blocks.get((int) ((BlockInterval) arguments[0]).getStart())));
    host = cluster.simulator.createHost(name);
    host.startProcess(
        environment -> {
          Messenger messenger =
              cluster.messageFaults.wrapMessenger(
                  host, NetworkMessenger.start(environment, spec, name));
          WorkerContext context = WorkerContext.createContext(environment, spec, name, messenger);
          StorageService storage = StorageService.start(context);
          context
              .membership()
              .getTracker()
              .applyMembership(Members.createInitial(spec, Membership.getDefaultInstance()));
          context.membership().getTracker().confirmMembership();
          CompiledJob job =
              jobOverrides.wrapObject(
                  CompiledJob.class,
                  JobCompiler.compileJob(ExecutorCluster.JOB, spec.partitionCount()));
          PollDispatcher polls =
              PollDispatcher.start(
                  context,
                  job,
                  this,
                  storageOverrides.wrapObject(WorkerStorage.class, storage),
                  new SiteRedirector(context, () -> false),
                  storage.startHealthReports());
          Executor.addRoutes(routes, polls::getExecutor);
        });
  }

  /** Makes the job's code count as that of a JAR, which is sandboxed and sampled. */
  void sampleJob() {
    jobOverrides.replaceMethod("isSampled", arguments -> true);
  }

  long getMetric(String metricName) {
    return host.getEnvironment().getMetrics().getMetric(metricName, "").value().get();
  }

  @Override
  public <T> T runTask(Limit limit, Supplier<T> task) {
    limits.add(limit);
    return task.get();
  }

  @Override
  public IsolatedRunResult isolateTask(
      IsolatedRunRequest request, List<ByteSlice> stateChunks, List<ByteSlice> inputs)
      throws IOException {
    isolatedRuns.add(request);
    if (isolatedRunResult == null) {
      throw new IOException("the child process was killed");
    }
    return isolatedRunResult;
  }
}
