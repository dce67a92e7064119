package io.tallystream.runtime.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/** Wakes an event loop once, when a socket of a second epoll set becomes ready. */
final class EpollWakeup implements EpollIoHandle {
  private final FileDescriptor epollDescriptor;
  private final IoEventLoop loop;
  private final Runnable onReady;
  private @Nullable IoRegistration registration;
  private boolean enabled;

  private EpollWakeup(FileDescriptor epollDescriptor, IoEventLoop loop, Runnable onReady) {
    this.epollDescriptor = epollDescriptor;
    this.loop = loop;
    this.onReady = onReady;
  }

  /** Returns null unless {@code handler} uses epoll. */
  static @Nullable EpollWakeup createIfSupported(
      IoHandler handler, IoEventLoop loop, Runnable onReady) {
    if (!(handler instanceof EpollIoHandler)) {
      return null;
    }
    try {
      // Netty has no accessor. SitePollerTest fails if a new version renames the field.
      Field field = EpollIoHandler.class.getDeclaredField("epollFd");
      field.setAccessible(true);
      return new EpollWakeup((FileDescriptor) field.get(handler), loop, onReady);
    } catch (ReflectiveOperationException | RuntimeException otherVersion) {
      return null;
    }
  }

  /** Returns false if the kernel refuses; {@code onReady} will then not run. */
  boolean enableWakeup() {
    // Adding an epoll set to another visits all its sockets, so the registration is kept.
    if (registration == null) {
      registration = loop.register(this).getNow();
    }
    if (registration != null && !enabled) {
      registration.submit(EpollIoOps.EPOLLIN);
      enabled = true;
    }
    return enabled;
  }

  void disableWakeup() {
    if (registration != null && enabled) {
      // NONE would remove the registration.
      registration.submit(EpollIoOps.EPOLLERR);
      enabled = false;
    }
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    disableWakeup();
    onReady.run();
  }

  @Override
  public FileDescriptor fd() {
    return epollDescriptor;
  }

  /** Removes the registration until the next {@link #enableWakeup}; the descriptor stays open. */
  @Override
  public void close() {
    if (registration != null) {
      registration.cancel();
      registration = null;
      enabled = false;
    }
  }
}
