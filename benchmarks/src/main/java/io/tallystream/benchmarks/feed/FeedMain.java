package io.tallystream.benchmarks.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.client.ClientOptions;
import io.tallystream.client.SiteClient;
import io.tallystream.metering.UsageRecord;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.http.HttpClient;
import java.util.function.IntFunction;

/**
 * A feed process. It reads a {@link FeedConfig} and then the start time from standard input, writes
 * {@link FeedMessage}s to standard output, and exits when standard input closes.
 */
public final class FeedMain {
  /** Bounds the memory of 20,000 sites with a backlog, and still admits a frame of any size. */
  private static final int MAX_PENDING_BYTES_PER_PROCESS = 1 << 30;

  private FeedMain() {}

  public static void main(String[] arguments) throws IOException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    FeedConfig config = FeedProcesses.MAPPER.readValue(input.readLine(), FeedConfig.class);
    ProcessEnvironment environment =
        ProcessEnvironment.createEnvironment(
            new ProcessEnvironment.Options("feed", null, 1, true, null));
    EventLoop eventLoop = environment.getEventLoop();
    IntFunction<RecordSender> senderFactory = createSenderFactory(environment, config);
    Feed feed =
        environment.callOnEventLoop(
            () -> new Feed(environment, config, senderFactory, FeedMain::printMessage));
    eventLoop.execute(feed::connectSites);
    String startLine = input.readLine();
    if (startLine != null) {
      RunClock clock = new RunClock(Long.parseLong(startLine));
      eventLoop.execute(() -> feed.startSending(clock::getMillis));
      input.readLine();
    }
    Runtime.getRuntime().halt(0);
  }

  private static IntFunction<RecordSender> createSenderFactory(
      NodeEnvironment environment, FeedConfig config) {
    Traffic traffic = config.plan().traffic();
    if (traffic.transport() == Traffic.Transport.HTTP) {
      HttpClient httpClient = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
      return site ->
          new HttpSender(httpClient, environment.getEventLoop(), config.receivers(), site);
    }
    ClientOptions defaults =
        ClientOptions.forReceivers(config.receivers()).withSchema(UsageRecord.SCHEMA);
    int sitesPerProcess = (traffic.siteCount() - 1) / config.processCount() + 1;
    ClientOptions options =
        defaults.withMaxPendingBytes(
            Math.min(defaults.maxPendingBytes(), MAX_PENDING_BYTES_PER_PROCESS / sitesPerProcess));
    return site -> new BinarySender(new SiteClient(environment, options, site));
  }

  private static void printMessage(FeedMessage message) {
    System.out.println(FeedProcesses.encodeJson(message));
  }
}
