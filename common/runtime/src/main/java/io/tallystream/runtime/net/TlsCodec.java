package io.tallystream.runtime.net;

import io.netty.handler.ssl.NotSslRecordException;
import io.netty.util.ReferenceCountUtil;
import io.tallystream.runtime.Principal;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Drives the TLS engine of one connection between shared buffers. */
final class TlsCodec {
  private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;

  private final SSLEngine engine;
  private final TlsSession session;
  private final SharedBuffers buffers;
  private byte @Nullable [] unprocessedInput;
  private boolean awaitingHello;
  private boolean authenticated;

  /** Whether the engine must send a record of its own before it can read on. */
  private boolean wrapRequired;

  TlsCodec(SSLEngine engine, TlsSession session, SharedBuffers buffers) {
    this.engine = engine;
    this.session = session;
    this.buffers = buffers;
    wrapRequired = engine.getUseClientMode();
    awaitingHello = !wrapRequired;
  }

  /** Returns whether the handshake has completed with a peer that may use this connection. */
  boolean isAuthenticated() {
    return authenticated;
  }

  /** Returns whether this is a server that has not yet processed a record. */
  boolean isAwaitingHello() {
    return awaitingHello;
  }

  Principal getPrincipal() {
    return session.getPrincipal();
  }

  /** Puts the bytes that the last {@link #decryptRecords} left into {@code input}. */
  void restoreInput(ByteBuffer input) {
    if (unprocessedInput != null) {
      input.put(unprocessedInput);
      unprocessedInput = null;
    }
  }

  /**
   * Passes the plaintext of each complete record of {@code input} to {@code consumer}.
   *
   * @param flusher writes the output of {@link #encryptMessages}
   * @return false if the peer has ended the session
   */
  boolean decryptRecords(ByteBuffer input, Consumer<ByteBuffer> consumer, Runnable flusher)
      throws SSLException {
    awaitingHello = false;
    while (input.hasRemaining()) {
      ByteBuffer plaintext = buffers.clearPlaintext();
      SSLEngineResult result = engine.unwrap(input, plaintext);
      handleResult(result);
      if (result.getStatus() == Status.CLOSED) {
        return false;
      }
      if (result.bytesProduced() > 0) {
        // The JDK's server reports FINISHED only once it has written its session ticket.
        authenticateOnce();
        consumer.accept(plaintext.flip());
      }
      boolean progressed = result.bytesConsumed() > 0 || result.bytesProduced() > 0;
      if (wrapRequired) {
        flusher.run();
        progressed |= !wrapRequired;
      }
      if (!progressed) {
        if (input.remaining() > SharedBuffers.TLS_RECORD_CAPACITY) {
          throw new SSLException("the TLS engine accepts no more input");
        }
        unprocessedInput = SharedBuffers.copyRemaining(input);
      }
    }
    return true;
  }

  /** Fills {@code output} with handshake records and, once authenticated, with {@code messages}. */
  void encryptMessages(MessageQueue messages, ByteBuffer output) throws SSLException {
    // The JDK's engine needs two records for the plaintext that fills one of the native engine.
    while (output.remaining() >= 2 * SharedBuffers.TLS_RECORD_CAPACITY
        && (wrapRequired || (authenticated && messages.getByteCount() > 0))) {
      ByteBuffer plaintext = buffers.clearPlaintext().limit(MAX_RECORD_PLAINTEXT_BYTES);
      if (!wrapRequired) {
        messages.drainTo(plaintext);
      }
      plaintext.flip();
      do {
        SSLEngineResult result = engine.wrap(plaintext, output);
        handleResult(result);
        if ((plaintext.hasRemaining() || wrapRequired) && result.bytesProduced() == 0) {
          throw new SSLException("the TLS engine accepts no more output: " + result);
        }
      } while (plaintext.hasRemaining());
    }
  }

  /** Puts the alert that explains a failure, if the engine has one, into {@code output}. */
  void writeAlert(ByteBuffer output) {
    try {
      engine.wrap(buffers.clearPlaintext().flip(), output);
    } catch (SSLException sameFailure) {
      // Whatever the engine wrote before it threw is in output.
    }
  }

  /** Returns the reason for {@code failure}, without any bytes that the peer sent. */
  static String describeFailure(SSLException failure) {
    return failure instanceof NotSslRecordException
        ? "the peer does not use TLS"
        : String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
  }

  /** Frees the engine's native memory. */
  void releaseEngine() {
    ReferenceCountUtil.release(engine);
  }

  private void handleResult(SSLEngineResult result) throws SSLException {
    HandshakeStatus status = result.getHandshakeStatus();
    if (status == HandshakeStatus.FINISHED) {
      authenticateOnce();
    }
    while (status == HandshakeStatus.NEED_TASK) {
      engine.getDelegatedTask().run();
      status = engine.getHandshakeStatus();
    }
    if (status == HandshakeStatus.FINISHED) {
      status = engine.getHandshakeStatus();
    }
    wrapRequired = status == HandshakeStatus.NEED_WRAP;
  }

  private void authenticateOnce() throws SSLException {
    if (!authenticated) {
      session.authenticatePeer(engine);
      authenticated = true;
    }
  }
}
