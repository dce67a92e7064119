package com.example;

import io.tallystream.client.ClientOptions;
import io.tallystream.client.Frame;
import io.tallystream.client.TallyClient;
import io.tallystream.runtime.Endpoint;
import java.util.List;
import java.util.stream.LongStream;

/** Sends 600 MB of source errors with distinct reasons to worker-0. */
public final class SourceErrorSender {
  private SourceErrorSender() {}

  public static void main(String[] arguments) throws InterruptedException {
    String text = "x".repeat(4_000);
    Endpoint worker = new Endpoint("127.0.3.1", 7402);
    try (TallyClient client = TallyClient.connect(ClientOptions.forReceivers(List.of(worker)))) {
      for (long start = 0; start < 150_000; start += 15_000) {
        List<Frame> frames =
            LongStream.range(start, start + 15_000)
                .mapToObj(sequence -> Frame.createReject(1, 1, sequence, sequence + text))
                .toList();
        client.sendFrames(frames).join();
      }
    }
  }
}
