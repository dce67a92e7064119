package io.tallystream.benchmarks.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.client.ClientOptions;
import io.tallystream.client.SiteClient;
import io.tallystream.metering.UsageRecord;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.Credential;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A feed process. It reads a {@link FeedConfig} and then the start time from standard input, writes
 * {@link FeedMessage}s to standard output, and exits when standard input closes.
 */
public final class FeedMain {
  /** Bounds the memory of 20,000 sites with a backlog, and still admits a frame of any size. */
  private static final int MAX_PENDING_BYTES_PER_PROCESS = 1 << 30;

  /** Short, because it adds to the measured acknowledgement latency. */
  private static final long POLL_INTERVAL_MILLIS = 1;

  private FeedMain() {}

  public static void main(String[] arguments) throws IOException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    FeedConfig config = FeedProcesses.MAPPER.readValue(input.readLine(), FeedConfig.class);
    Credential credential =
        config.credentialFile() == null
            ? null
            : Credential.readFile(Path.of(config.credentialFile()));
    ProcessEnvironment environment =
        ProcessEnvironment.createEnvironment(
            new ProcessEnvironment.Options("feed", null, 1, true, credential));
    environment.setSitePollIntervalMillis(POLL_INTERVAL_MILLIS);
    EventLoop eventLoop = environment.getEventLoop();
    IntFunction<RecordSender> senderFactory = createSenderFactory(environment, config, credential);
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
      NodeEnvironment environment, FeedConfig config, @Nullable Credential credential) {
    Traffic traffic = config.plan().traffic();
    if (traffic.transport() == Traffic.Transport.HTTP) {
      HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
      if (credential != null) {
        builder.sslContext(credential.createSslContext());
      }
      HttpClient httpClient = builder.build();
      String scheme = credential == null ? "http://" : "https://";
      List<URI> targets =
          config.receivers().stream()
              .map(receiver -> URI.create(scheme + receiver + "/v1/records"))
              .toList();
      return site -> new HttpSender(httpClient, environment.getEventLoop(), targets, site);
    }
    ClientOptions defaults =
        ClientOptions.forReceivers(config.receivers()).withSchema(UsageRecord.SCHEMA);
    int sitesPerProcess = config.part().countSites(traffic.siteCount());
    ClientOptions options =
        defaults.withMaxPendingBytes(
            Math.min(defaults.maxPendingBytes(), MAX_PENDING_BYTES_PER_PROCESS / sitesPerProcess));
    return site -> new BinarySender(new SiteClient(environment, options, site));
  }

  private static void printMessage(FeedMessage message) {
    System.out.println(FeedProcesses.encodeJson(message));
  }
}
