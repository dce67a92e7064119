package io.tallystream.worker.execution;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.RelayCredit;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether map output may be produced for a worker, also if that worker only relays it. A
 * relay always forwards, but withholds credit from its senders while a recipient has none. Credit
 * passes from reducers to destination relays, source relays and mappers, and so never in a cycle.
 *
 * <p>A degraded or silent worker cannot withhold credit, since it would hold up the other workers.
 */
final class ShuffleCredits {
  /** This worker as a source or a destination relay, and the other relays of that kind. */
  private final class Stage {
    final boolean source;

    /** Until when each relay of this kind has withheld its credit from this worker. */
    final Map<String, Long> expiryMillisByRelay = new HashMap<>();

    final Set<String> blockedRecipients = new TreeSet<>();
    final Set<String> waitingSenders = new TreeSet<>();

    Stage(boolean source) {
      this.source = source;
    }

    boolean canForwardTo(String recipient) {
      return hasCredit(recipient, source ? destinations.expiryMillisByRelay : Map.of());
    }

    void sendCredit(String sender, boolean withheld) {
      RelayCredit.Builder credit = RelayCredit.newBuilder().setSource(source).setWithheld(withheld);
      messenger.sendMessage(sender, Envelope.newBuilder().setRelayCredit(credit));
    }
  }

  private final EventLoop eventLoop;
  private final Messenger messenger;
  private final Runnable onCredit;
  private final Stage sources = new Stage(true);
  private final Stage destinations = new Stage(false);
  private List<String> degradedWorkers = List.of();
  private EventLoop.@Nullable Timer timer;

  /** {@code onCredit} runs when {@link #canMapFor} may have become true. */
  ShuffleCredits(EventLoop eventLoop, Messenger messenger, Runnable onCredit) {
    this.eventLoop = eventLoop;
    this.messenger = messenger;
    this.onCredit = onCredit;
    messenger.addCreditListener(this::grantCredits);
    messenger.setHandler(
        Envelope.BodyCase.RELAY_CREDIT,
        (sender, envelope) -> handleCredit(sender, envelope.getRelayCredit()));
  }

  boolean canMapFor(String recipient) {
    return hasCredit(recipient, sources.expiryMillisByRelay);
  }

  void setDegradedWorkers(List<String> workers) {
    if (!workers.equals(degradedWorkers)) {
      degradedWorkers = workers;
      grantCredits();
    }
  }

  /** Notes that this worker, as a {@code source} or destination relay, has sent to a recipient. */
  void recordForward(boolean source, String recipient) {
    Stage stage = source ? sources : destinations;
    if (!stage.canForwardTo(recipient)) {
      stage.blockedRecipients.add(recipient);
    }
  }

  /**
   * Withholds credit from {@code sender} if this relay cannot pass on more of its shuffle messages.
   */
  void checkSender(boolean source, String sender) {
    Stage stage = source ? sources : destinations;
    stage.blockedRecipients.removeIf(stage::canForwardTo);
    if (!stage.blockedRecipients.isEmpty() && stage.waitingSenders.add(sender)) {
      stage.sendCredit(sender, true);
      scheduleTick();
    }
  }

  private boolean hasCredit(String recipient, Map<String, Long> expiryMillisByRelay) {
    return degradedWorkers.contains(recipient)
        || (!expiryMillisByRelay.containsKey(recipient)
            && (messenger.hasCredit(recipient, Priority.PUBLICATION)
                || messenger.getLinkState(recipient, Priority.PUBLICATION).isSilent()));
  }

  private void handleCredit(String relay, RelayCredit credit) {
    Stage stage = credit.getSource() ? sources : destinations;
    if (credit.getWithheld()) {
      stage.expiryMillisByRelay.put(relay, eventLoop.getMonotonicMillis() + Timeouts.REPORT_MILLIS);
      scheduleTick();
    } else {
      stage.expiryMillisByRelay.remove(relay);
      grantCredits();
    }
  }

  private void grantCredits() {
    for (Stage stage : List.of(sources, destinations)) {
      stage.blockedRecipients.removeIf(stage::canForwardTo);
      if (stage.blockedRecipients.isEmpty()) {
        stage.waitingSenders.forEach(sender -> stage.sendCredit(sender, false));
        stage.waitingSenders.clear();
      }
    }
    onCredit.run();
  }

  private void scheduleTick() {
    if (timer == null) {
      timer = eventLoop.schedule(Timeouts.FAILURE_MILLIS, this::runTick);
    }
  }

  /** A relay withholds credit only for as long as it keeps saying so. */
  private void runTick() {
    timer = null;
    long nowMillis = eventLoop.getMonotonicMillis();
    for (Stage stage : List.of(sources, destinations)) {
      stage.expiryMillisByRelay.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
    }
    grantCredits();
    for (Stage stage : List.of(sources, destinations)) {
      stage.waitingSenders.forEach(sender -> stage.sendCredit(sender, true));
      if (!stage.waitingSenders.isEmpty() || !stage.expiryMillisByRelay.isEmpty()) {
        scheduleTick();
      }
    }
  }
}
