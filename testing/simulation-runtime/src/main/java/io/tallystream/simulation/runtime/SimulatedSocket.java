package io.tallystream.simulation.runtime;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Network.Audience;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One end of a connection. It owns the messages that it sent until the peer's handler has them. */
final class SimulatedSocket implements Connection {
  private static final long MIN_RETRANSMISSION_MICROS = 200_000;
  private static final long MAX_RETRANSMISSION_MICROS = 3_200_000;

  /** A message, or the end of the stream if {@code message} is null. */
  private record Packet(long arrivalMicros, @Nullable ByteSlice message, long checksum) {}

  private final Simulator simulator;
  private final SimulatedProcess process;
  private final SimulatedHost remoteHost;
  private final Audience audience;
  private final SimulatedNetwork.Link outboundLink;
  private final SimulatedNetwork.Link inboundLink;
  private final ArrayDeque<Packet> outbound = new ArrayDeque<>();
  private @Nullable SimulatedSocket peer;
  private @Nullable ConnectionHandler handler;
  private long outboundBytes;
  private long retransmissionMicros = MIN_RETRANSMISSION_MICROS;
  private long undeliverableMicros;
  private boolean transmitting;

  /** The packet for which the hosts' bandwidth has been reserved. */
  private @Nullable Packet chargedPacket;

  private boolean awaitingRead;
  private boolean messageDelivered;
  private boolean readEnabled = true;
  private boolean closed;

  SimulatedSocket(
      Simulator simulator, SimulatedProcess process, SimulatedHost remoteHost, Audience audience) {
    this.simulator = simulator;
    this.process = process;
    this.remoteHost = remoteHost;
    this.audience = audience;
    this.outboundLink = simulator.getNetwork().getLink(process.getHost(), remoteHost);
    this.inboundLink = simulator.getNetwork().getLink(remoteHost, process.getHost());
  }

  @Override
  public void sendMessage(ByteSlice message) {
    process.checkMainThread();
    if (message.length() > audience.getMaxMessageBytes()) {
      resetConnection();
    } else if (!closed && process.isRunning()) {
      outboundBytes += message.length();
      addPacket(message);
    }
  }

  @Override
  public long getQueuedBytes() {
    int bufferBytes = peer == null ? 0 : simulator.getNetwork().getSocketBufferBytes();
    return Math.max(0, outboundBytes - bufferBytes);
  }

  @Override
  public boolean isDelivered() {
    return peer != null && !closed && outbound.isEmpty();
  }

  @Override
  public boolean isEstablished() {
    return peer != null;
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    if (enabled && peer != null) {
      peer.startTransmission();
    }
  }

  @Override
  public void close() {
    process.checkMainThread();
    if (!closed) {
      while (getQueuedBytes() > 0) {
        dropLastPacket();
      }
      addPacket(null);
      markClosed();
    }
  }

  void setHandler(ConnectionHandler newHandler) {
    handler = newHandler;
  }

  void attachPeer(SimulatedSocket newPeer) {
    peer = newPeer;
    startTransmission();
  }

  boolean isClosed() {
    return closed;
  }

  boolean isReachable() {
    return outboundLink.blockCount == 0 && inboundLink.blockCount == 0;
  }

  long drawLatencyMicros() {
    return simulator.getNetwork().drawLatencyMicros(outboundLink);
  }

  void resetConnection() {
    abortConnection(true);
  }

  /** Closes this end and loses an arbitrary suffix of what it has sent. */
  void abortConnection(boolean notifyPeer) {
    if (closed) {
      return;
    }
    for (int count = simulator.getRandom().nextInt(outbound.size() + 1); count > 0; count--) {
      dropLastPacket();
    }
    if (notifyPeer) {
      addPacket(null);
    }
    markClosed();
  }

  private void markClosed() {
    if (!closed) {
      closed = true;
      process.getNetwork().getSockets().remove(this);
      process.getEventLoop().execute(() -> Objects.requireNonNull(handler).handleClose());
      if (peer != null && peer.awaitingRead) {
        // This end's kernel has acknowledged the unread packets, so the peer does not resend them.
        peer.discardOutbound();
      }
      setReadEnabled(true);
    }
  }

  private void addPacket(@Nullable ByteSlice message) {
    long checksum = message == null ? 0 : computeChecksum(message);
    simulator.addToTraceHash(checksum);
    outbound.add(new Packet(simulator.getActionMicros() + drawLatencyMicros(), message, checksum));
    startTransmission();
  }

  private void discardOutbound() {
    outbound.clear();
    outboundBytes = 0;
    undeliverableMicros = 0;
    awaitingRead = false;
    transmitting = false;
  }

  private void dropLastPacket() {
    ByteSlice message = outbound.removeLast().message;
    outboundBytes -= message == null ? 0 : message.length();
  }

  private void startTransmission() {
    if (!transmitting && peer != null && !outbound.isEmpty()) {
      transmitting = true;
      long arrivalMicros = Math.max(simulator.getNowMicros(), outbound.element().arrivalMicros);
      simulator.scheduleAt(arrivalMicros, null, this::transmitPacket);
    }
  }

  private void transmitPacket() {
    SimulatedSocket receiver = Objects.requireNonNull(peer);
    if (outbound.isEmpty() || outbound.element().arrivalMicros > simulator.getNowMicros()) {
      // The packet for which this call was scheduled has been dropped.
      transmitting = false;
      startTransmission();
      return;
    }
    Packet packet = outbound.element();
    int byteCount = packet.message == null ? 0 : packet.message.length();
    if (outboundLink.blockCount > 0
        || byteCount > outboundLink.maxMessageBytes
        || !remoteHost.isPoweredOn()) {
      scheduleRetransmission();
      return;
    }
    if (awaitBandwidth(packet, byteCount)) {
      return;
    }
    undeliverableMicros = 0;
    retransmissionMicros = MIN_RETRANSMISSION_MICROS;
    if (receiver.closed) {
      // The remote kernel answers with a reset, which follows what the peer had already sent.
      discardOutbound();
      if (!closed) {
        receiver.addPacket(null);
      }
    } else {
      awaitingRead = true;
      receiver.process.getEventLoop().dispatchAction(() -> requestRead(receiver));
    }
  }

  /** Returns whether {@code packet} is still on the wire. Connections take turns by message. */
  @SuppressWarnings("ReferenceEquality")
  private boolean awaitBandwidth(Packet packet, int byteCount) {
    if (packet == chargedPacket) {
      return false;
    }
    chargedPacket = packet;
    long nowMicros = simulator.getNowMicros();
    long endMicros =
        Math.max(
            process.getHost().egress.reserveTransfer(nowMicros, byteCount),
            remoteHost.ingress.reserveTransfer(nowMicros, byteCount));
    if (endMicros > nowMicros) {
      simulator.scheduleAt(endMicros, null, this::transmitPacket);
    }
    return endMicros > nowMicros;
  }

  /** Backs off as TCP does, and gives up without telling the peer after the delivery timeout. */
  private void scheduleRetransmission() {
    long remainingMicros = audience.getDeliveryTimeoutMillis() * 1000L - undeliverableMicros;
    if (remainingMicros <= 0) {
      simulator.countOccurrence("delivery_timeout");
      discardOutbound();
      markClosed();
      return;
    }
    long delayMicros = Math.min(remainingMicros, retransmissionMicros);
    undeliverableMicros += delayMicros;
    retransmissionMicros = Math.min(MAX_RETRANSMISSION_MICROS, 2 * retransmissionMicros);
    simulator.scheduleAt(simulator.getNowMicros() + delayMicros, null, this::transmitPacket);
  }

  /** Runs on the receiver's main event loop. */
  private void requestRead(SimulatedSocket receiver) {
    if (audience == Audience.SITES && messageDelivered) {
      receiver
          .process
          .getNetwork()
          .submitSiteRead(() -> deliverPacket(receiver), receiver::reportReadDelay);
    } else {
      deliverPacket(receiver);
    }
  }

  private void reportReadDelay() {
    if (!closed) {
      Objects.requireNonNull(handler).handleReadDelay();
    }
  }

  private void deliverPacket(SimulatedSocket receiver) {
    if (!awaitingRead) {
      return;
    }
    awaitingRead = false;
    transmitting = false;
    if (!receiver.readEnabled) {
      return;
    }
    Packet packet = outbound.poll();
    startTransmission();
    if (packet == null) {
      return;
    }
    if (packet.message == null) {
      receiver.markClosed();
      return;
    }
    outboundBytes -= packet.message.length();
    if (computeChecksum(packet.message) != packet.checksum) {
      simulator.reportFailure(
          new AssertionError(process.getHost() + " modified a message after sending it"));
    }
    ConnectionHandler receiverHandler = Objects.requireNonNull(receiver.handler);
    ByteSlice buffer = receiverHandler.findBuffer(packet.message.length());
    if (buffer == null) {
      buffer = ByteSlice.wrap(new byte[packet.message.length()]);
    }
    buffer.asByteBuffer().put(packet.message.asByteBuffer());
    messageDelivered = true;
    receiverHandler.handleMessage(buffer);
  }

  private static long computeChecksum(ByteSlice message) {
    CRC32C checksum = new CRC32C();
    checksum.update(message.array(), message.offset(), message.length());
    return checksum.getValue();
  }
}
