package io.tallystream.postgresql;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.SocketFactory;

/**
 * Exposes the TCP socket under a connection. The driver has no timeout for writes, and its abort
 * closes the TLS socket, which waits for a blocked writer. The driver instantiates this by name.
 */
public final class MonitoredSocketFactory extends SocketFactory {
  /** Inherited, because with {@code loginTimeout} the driver connects on a new thread. */
  static final ThreadLocal<Consumer<MonitoredSocket>> LISTENER = new InheritableThreadLocal<>();

  /** A socket that knows how long its current write has been blocked. */
  static final class MonitoredSocket extends Socket {
    private volatile long writeStartNanos;
    private volatile boolean writing;

    long getBlockedWriteMillis() {
      return writing ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - writeStartNanos) : 0;
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          writeStartNanos = System.nanoTime();
          writing = true;
          try {
            out.write(bytes, offset, length);
          } finally {
            writing = false;
          }
        }
      };
    }
  }

  @Override
  public Socket createSocket() {
    MonitoredSocket socket = new MonitoredSocket();
    Consumer<MonitoredSocket> listener = LISTENER.get();
    if (listener != null) {
      listener.accept(socket);
    }
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localAddress, int localPort) {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(InetAddress address, int port) {
    throw createUnsupportedError();
  }

  @Override
  public Socket createSocket(
      InetAddress address, int port, InetAddress localAddress, int localPort) {
    throw createUnsupportedError();
  }

  private static UnsupportedOperationException createUnsupportedError() {
    return new UnsupportedOperationException("the driver creates only unconnected sockets");
  }
}
