package io.tallystream.runtime.net;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallystream.runtime.Endpoint;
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

  /** Returns once the port can be bound again. */
  public void releasePort() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
