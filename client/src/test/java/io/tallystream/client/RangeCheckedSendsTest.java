package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.runtime.Endpoint;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RangeCheckedSendsTest {
  private static final Schema WIDER_SCHEMA =
      Schema.of(Field.ofDigits("subscriber_id"), Field.ofInteger("volume"));

  private final Simulator simulator = new Simulator(1);
  private final SimulatedHost site = simulator.createHost("site");
  private final FakeReceiver receiver = new FakeReceiver();
  private final List<String> outcomes = new ArrayList<>();
  private final FrameListener listener =
      new FrameListener() {
        @Override
        public void handleAcknowledgement() {
          outcomes.add("acknowledged");
        }

        @Override
        public void handleFailure(SendException failure) {
          outcomes.add(failure.getMessage());
        }
      };

  @Test
  void completesAHeldSendIfATimedOutConnectionAnswersBeforeTheWelcome() {
    Endpoint endpoint = new Endpoint("worker", 7000);
    simulator.createHost("worker").startProcess(process -> receiver.listen(process, endpoint));
    site.startProcess(environment -> {});
    simulator.runFor(100);
    ClientOptions options = ClientOptions.forReceivers(List.of(endpoint)).withSchema(WIDER_SCHEMA);
    SiteClient client =
        site.callOnEventLoop(() -> new SiteClient(site.getEnvironment(), options, 0));
    simulator.runFor(100);
    receiver.answerDelayMillis = 10_000;
    queueSend(client, List.of(createFrame(0)));
    simulator.runUntil("the resend after a timeout", 9_000, () -> receiver.frames.size() == 2);
    receiver.answerDelayMillis = 0;
    receiver.handshakeMillis = 10_000;

    queueSend(client, List.of(createFrame(1), createFrame(2)));
    simulator.runFor(300_000);

    assertThat(outcomes)
        .hasSize(2)
        .contains("acknowledged")
        .anyMatch(outcome -> outcome.startsWith("nothing was sent"));
  }

  /** The empty body fails the check of the job's ranges. */
  private static Frame createFrame(long sequence) {
    return new Frame(1, 1, sequence, 1, ByteSlice.EMPTY);
  }

  private void queueSend(SiteClient client, List<Frame> frames) {
    site.callOnEventLoop(
        () -> {
          client.queueSend(frames, listener);
          return true;
        });
  }
}
