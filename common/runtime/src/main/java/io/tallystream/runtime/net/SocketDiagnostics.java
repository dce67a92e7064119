package io.tallystream.runtime.net;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Platform;
import io.tallystream.runtime.net.SocketOwners.Socket;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queries the owner of one loopback TCP socket with Linux's sock_diag(7). A query is a hash lookup,
 * so its time does not depend on the number of sockets. The layouts are those of linux/inet_diag.h.
 */
final class SocketDiagnostics {
  private static final Logger LOG = LoggerFactory.getLogger(SocketDiagnostics.class);

  private static final byte AF_INET = 2;
  private static final byte AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int SOCK_DGRAM = 2;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final byte IPPROTO_TCP = 6;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final short NLMSG_ERROR = 2;
  private static final int ENOENT = 2;
  private static final int ALL_STATES = -1;
  private static final long NO_COOKIE = -1;
  private static final int LOOPBACK_INTERFACE_INDEX = 1;

  private static final int ADDRESS_BYTES = 16;
  private static final int HEADER_BYTES = 16;
  private static final int REQUEST_BYTES = HEADER_BYTES + 56;
  private static final int MAX_RESPONSE_BYTES = 1024;
  private static final int TYPE_OFFSET = 4;
  private static final int REMOTE_PORT_OFFSET = HEADER_BYTES + 6;
  private static final int USER_ID_OFFSET = HEADER_BYTES + 64;
  private static final int INODE_OFFSET = HEADER_BYTES + 68;

  /** The functions of the C library that a query calls. */
  interface SocketLibrary extends Library {
    int socket(int domain, int type, int protocol) throws LastErrorException;

    NativeLong write(int descriptor, byte[] buffer, NativeLong length) throws LastErrorException;

    NativeLong read(int descriptor, byte[] buffer, NativeLong length) throws LastErrorException;

    int close(int descriptor);
  }

  /** Empty if the kernel lacks sock_diag for TCP, or the native library cannot be loaded. */
  static final Optional<SocketDiagnostics> INSTANCE = loadInstance();

  private final SocketLibrary library;

  private SocketDiagnostics(SocketLibrary library) {
    this.library = library;
  }

  /** A kernel without the module tcp_diag answers that no socket exists, so this queries one. */
  private static Optional<SocketDiagnostics> loadInstance() {
    // A user without a passwd entry has user.home=?, which JNA would create as a relative path.
    if (!System.getProperty("user.home", "").startsWith("/")) {
      System.getProperties().putIfAbsent("jna.tmpdir", System.getProperty("java.io.tmpdir"));
    }
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      SocketDiagnostics diagnostics =
          new SocketDiagnostics(Native.load(Platform.C_LIBRARY_NAME, SocketLibrary.class));
      InetSocketAddress address = (InetSocketAddress) listener.getLocalSocketAddress();
      if (diagnostics.findOwner(Socket.createListener(address)).isEmpty()) {
        throw new IOException("the kernel does not find the listener at " + address);
      }
      return Optional.of(diagnostics);
    } catch (IOException | LinkageError failure) {
      LOG.warn(
          "Cannot use sock_diag, so each check of a peer's user reads all of /proc/net/tcp: {}",
          failure.toString());
      return Optional.empty();
    }
  }

  /** Returns the user id of {@code socket}, or empty if no process has it open. */
  OptionalLong findOwner(Socket socket) throws IOException {
    ByteBuffer response = sendRequest(encodeRequest(socket));
    if (response.getShort(TYPE_OFFSET) == NLMSG_ERROR) {
      int errorNumber = -response.getInt(HEADER_BYTES);
      if (errorNumber == ENOENT) {
        return OptionalLong.empty();
      }
      throw new IOException("sock_diag of %s failed with errno=%d".formatted(socket, errorNumber));
    }
    long userId = Integer.toUnsignedLong(response.getInt(USER_ID_OFFSET));
    // A closed socket has inode 0, and shows user 0 whoever opened it.
    boolean isOpen = response.getInt(INODE_OFFSET) != 0;
    // Without such a connection, the kernel answers with a listener on its local port.
    int remotePort = response.order(ByteOrder.BIG_ENDIAN).getChar(REMOTE_PORT_OFFSET);
    return isOpen && remotePort == socket.remote().getPort()
        ? OptionalLong.of(userId)
        : OptionalLong.empty();
  }

  /** Encodes an nlmsghdr and an inet_diag_req_v2. */
  private static byte[] encodeRequest(Socket socket) {
    return ByteBuffer.allocate(REQUEST_BYTES)
        .order(ByteOrder.nativeOrder())
        .putInt(REQUEST_BYTES)
        .putShort(SOCK_DIAG_BY_FAMILY)
        .putShort(NLM_F_REQUEST)
        .putLong(0) // The sequence number and the sender's port id.
        .put(socket.local().getAddress() instanceof Inet4Address ? AF_INET : AF_INET6)
        .put(IPPROTO_TCP)
        .putShort((short) 0) // No extensions, and padding.
        .putInt(ALL_STATES)
        .order(ByteOrder.BIG_ENDIAN)
        .putShort((short) socket.local().getPort())
        .putShort((short) socket.remote().getPort())
        .put(Arrays.copyOf(socket.local().getAddress().getAddress(), ADDRESS_BYTES))
        .put(Arrays.copyOf(socket.remote().getAddress().getAddress(), ADDRESS_BYTES))
        .order(ByteOrder.nativeOrder())
        .putInt(LOOPBACK_INTERFACE_INDEX)
        .putLong(NO_COOKIE)
        .array();
  }

  /** The kernel queues its response before {@code write} returns, so {@code read} never waits. */
  private ByteBuffer sendRequest(byte[] request) throws IOException {
    try {
      int descriptor = library.socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
      try {
        library.write(descriptor, request, new NativeLong(request.length));
        byte[] response = new byte[MAX_RESPONSE_BYTES];
        int length = library.read(descriptor, response, new NativeLong(response.length)).intValue();
        return ByteBuffer.wrap(response, 0, length).order(ByteOrder.nativeOrder());
      } finally {
        library.close(descriptor);
      }
    } catch (LastErrorException failure) {
      throw new IOException("sock_diag failed: " + failure.getMessage(), failure);
    }
  }
}
