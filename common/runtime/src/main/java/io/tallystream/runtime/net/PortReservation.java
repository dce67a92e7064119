package io.tallystream.runtime.net;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.concurrent.TimeUnit;

/** Closes each connection to a port, which shows that a process runs but does not serve yet. */
public final class PortReservation {
  private final EventLoop loop = Sockets.createLoop(new DefaultThreadFactory("reservation", true));

  private PortReservation() {}

  /** Takes the arguments of {@link Sockets#listen}, and throws as it does. */
  public static PortReservation reservePort(Endpoint endpoint, boolean encrypted) {
    PortReservation reservation = new PortReservation();
    EventLoop loop = reservation.loop;
    loop.submit(
            () ->
                Sockets.listen(
                    loop, endpoint, encrypted, channel -> channel.unsafe().closeForcibly()))
        .syncUninterruptibly();
    return reservation;
  }

  /**
   * Returns whether the listener at {@code endpoint} closes a connection within {@code
   * timeoutMillis}. The kernel also accepts connections for a paused process, but closes none.
   */
  public static boolean isReserved(Endpoint endpoint, int timeoutMillis) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      return socket.getInputStream().read() < 0;
    } catch (IOException unreachable) {
      return false;
    }
  }

  /** Returns once the port can be bound again. */
  public void releasePort() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
