package io.tallystream.protocol.transport;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RequestHeader;
import io.tallystream.protocol.proto.RequestProbe;
import io.tallystream.protocol.proto.RequestProbe.State;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.Metrics.Metric;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Requests and their responses, with the one retry policy of the cluster. While a response is
 * overdue, a small probe follows the request through the same queue. The request is sent again only
 * if the recipient answers that it does not know it, so a slow link or a paused peer gets no second
 * copy. A request may still run more than once, and must be idempotent.
 */
public final class Requests {
  private static final long PROBE_INTERVAL_MILLIS = 2 * Timeouts.POLL_MILLIS;

  /** The probe interval doubles with each answer to a probe, up to this many times. */
  private static final int MAX_BACKOFF_EXPONENT = 2;

  /** How long a request may wait. Time in which its link transfers data does not count. */
  public enum Deadline {
    /** For a request that the caller repeats, or sends elsewhere. */
    SHORT(Timeouts.SETTLE_MILLIS),
    /** For a request whose failure is costly or that a user sees. */
    LONG(3 * Timeouts.RESTART_MILLIS);

    private final long millis;

    Deadline(long millis) {
      this.millis = millis;
    }
  }

  /** Where and how a request is sent. The response has the same priority. */
  public record Target(String nodeName, Priority priority, Deadline deadline) {}

  /** A request that awaits its response. */
  public interface Call {
    /** Ends the request without a callback. */
    void cancelRequest();
  }

  /** Answers one request, with one call of either method. */
  public interface Responder {
    void sendResponse(Envelope.Builder response);

    /** Makes the request fail at once. */
    void sendFailure();
  }

  private record RequestKey(String sender, long id) {}

  private final EventLoop eventLoop;
  private final RandomGenerator random;
  private final Messenger messenger;
  private final Metric resentRequests;
  private final Metric failedRequests;
  private final Map<Long, OutgoingRequest> outgoingById = new HashMap<>();

  /** When each request that this node is serving arrived, oldest first. */
  private final Map<RequestKey, Long> arrivalMillisByRequest = new LinkedHashMap<>();

  /** {@code messenger} must offer every received envelope to {@link #handleAnswer} first. */
  public Requests(
      EventLoop eventLoop, RandomGenerator random, Metrics metrics, Messenger messenger) {
    this.eventLoop = eventLoop;
    this.random = random;
    this.messenger = messenger;
    messenger.setHandler(Envelope.BodyCase.REQUEST_PROBE, this::handleProbe);
    resentRequests =
        metrics.getMetric("messenger_resent_requests_total", "Requests sent again after a loss");
    failedRequests =
        metrics.getMetric("messenger_failed_requests_total", "Requests that got no response");
  }

  /** Sends {@code request}, and later runs exactly one of the callbacks, unless it is cancelled. */
  public Call sendRequest(
      Target target, Envelope.Builder request, Consumer<Envelope> onResponse, Runnable onFailure) {
    RequestHeader.Builder header =
        RequestHeader.newBuilder()
            .setId(random.nextLong())
            .setPriority(target.priority().getCode());
    OutgoingRequest outgoing =
        new OutgoingRequest(target, request.setRequest(header).build(), onResponse, onFailure);
    outgoingById.put(header.getId(), outgoing);
    outgoing.sendEnvelope();
    return outgoing;
  }

  /**
   * Returns the responder of a request that a handler has received, or empty if the same request is
   * already being served. A request that no handler accepts is sent again.
   */
  public Optional<Responder> acceptRequest(String sender, Envelope request) {
    removeExpiredRequests();
    RequestHeader header = request.getRequest();
    RequestKey key = new RequestKey(sender, header.getId());
    if (request.hasRequest()
        && arrivalMillisByRequest.putIfAbsent(key, eventLoop.getMonotonicMillis()) != null) {
      return Optional.empty();
    }
    return Optional.of(
        new Responder() {
          @Override
          public void sendResponse(Envelope.Builder response) {
            arrivalMillisByRequest.remove(key);
            sendAnswer(sender, header, response);
          }

          @Override
          public void sendFailure() {
            sendResponse(createProbe(State.STATE_FAILED));
          }
        });
  }

  /** Answers a probe. A probe's late answer, which also arrives here, is ignored. */
  private void handleProbe(String sender, Envelope probe) {
    RequestHeader header = probe.getRequest();
    if (!header.getResponse()) {
      removeExpiredRequests();
      boolean running = arrivalMillisByRequest.containsKey(new RequestKey(sender, header.getId()));
      sendAnswer(sender, header, createProbe(running ? State.STATE_RUNNING : State.STATE_UNKNOWN));
    }
  }

  /** Consumes {@code envelope} if it answers an open request, and returns whether it does. */
  public boolean handleAnswer(String sender, Envelope envelope) {
    RequestHeader header = envelope.getRequest();
    if (!header.getResponse()) {
      return false;
    }
    OutgoingRequest outgoing = outgoingById.get(header.getId());
    if (outgoing == null || !outgoing.target.nodeName().equals(sender)) {
      return false;
    }
    outgoing.handleAnswer(envelope);
    return true;
  }

  private void sendAnswer(String recipient, RequestHeader header, Envelope.Builder answer) {
    messenger.sendMessage(
        recipient,
        Objects.requireNonNullElse(Priority.findByCode(header.getPriority()), Priority.QUERY),
        answer.setRequest(header.toBuilder().setResponse(true)).build());
  }

  /** Forgets the requests that a handler has abandoned. */
  private void removeExpiredRequests() {
    long minMillis = eventLoop.getMonotonicMillis() - Deadline.LONG.millis;
    Iterator<Long> arrivals = arrivalMillisByRequest.values().iterator();
    while (arrivals.hasNext() && arrivals.next() < minMillis) {
      arrivals.remove();
    }
  }

  private static Envelope.Builder createProbe(State state) {
    return Envelope.newBuilder().setRequestProbe(RequestProbe.newBuilder().setState(state));
  }

  private final class OutgoingRequest implements Call {
    private final Target target;
    private final Consumer<Envelope> onResponse;
    private final Runnable onFailure;
    private Envelope envelope;
    private EventLoop.Timer timer = () -> {};
    private long transferredBytes;
    private boolean probeAnswered;
    private int answerCount;

    // Sums of the timer's delays, so that a pause of this process does not count.
    private long answeredMillis;
    private long stalledMillis;

    OutgoingRequest(
        Target target, Envelope envelope, Consumer<Envelope> onResponse, Runnable onFailure) {
      this.target = target;
      this.envelope = envelope;
      this.onResponse = onResponse;
      this.onFailure = onFailure;
    }

    @Override
    public void cancelRequest() {
      timer.cancel();
      outgoingById.remove(envelope.getRequest().getId());
      // A caller may keep this call, which must not retain a large request.
      envelope = Envelope.newBuilder().setRequest(envelope.getRequest()).build();
    }

    void sendEnvelope() {
      transferredBytes =
          messenger.getLinkState(target.nodeName(), target.priority()).getTransferredBytes();
      messenger.sendMessage(target.nodeName(), target.priority(), envelope);
      scheduleProbe();
    }

    void handleAnswer(Envelope answer) {
      if (!answer.hasRequestProbe()) {
        cancelRequest();
        onResponse.accept(answer);
        return;
      }
      probeAnswered = true;
      answerCount++;
      State state = answer.getRequestProbe().getState();
      RequestHeader header = envelope.getRequest();
      if (state == State.STATE_FAILED) {
        failRequest();
      } else if (state == State.STATE_UNKNOWN
          && answer.getRequest().getResendCount() == header.getResendCount()) {
        resentRequests.increment();
        envelope =
            envelope.toBuilder()
                .setRequest(header.toBuilder().setResendCount(header.getResendCount() + 1))
                .build();
        timer.cancel();
        sendEnvelope();
      }
    }

    private void scheduleProbe() {
      long delayMillis = PROBE_INTERVAL_MILLIS << Math.min(answerCount, MAX_BACKOFF_EXPONENT);
      timer = eventLoop.schedule(delayMillis, () -> sendProbe(delayMillis));
    }

    private void sendProbe(long delayMillis) {
      long previousBytes = transferredBytes;
      transferredBytes =
          messenger.getLinkState(target.nodeName(), target.priority()).getTransferredBytes();
      // An answer shows that the request is not waiting for the link.
      answeredMillis += probeAnswered ? delayMillis : 0;
      stalledMillis =
          probeAnswered || transferredBytes != previousBytes ? 0 : stalledMillis + delayMillis;
      probeAnswered = false;
      if (answeredMillis + stalledMillis >= target.deadline().millis) {
        failRequest();
        return;
      }
      messenger.sendMessage(
          target.nodeName(),
          target.priority(),
          createProbe(State.STATE_UNSPECIFIED).setRequest(envelope.getRequest()).build());
      scheduleProbe();
    }

    private void failRequest() {
      cancelRequest();
      failedRequests.increment();
      onFailure.run();
    }
  }
}
