package io.tallystream.runtime.net;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds which user owns a TCP socket of this network namespace: with {@link SocketDiagnostics}, or
 * where that is unavailable, from Linux's socket tables.
 */
public final class SocketOwners {
  private static final int IPV4_BYTES = 4;
  private static final int IPV6_BYTES = 16;
  private static final long ROOT_USER_ID = 0;
  private static final Pattern SPACES = Pattern.compile("\\s+");

  /** The indexes of two columns of a table, counted from the local address. */
  private static final int USER_ID_COLUMN = 6;

  private static final int INODE_COLUMN = 8;

  /** One end of a connection. The {@code remote} address of a listener is the wildcard. */
  public record Socket(InetSocketAddress local, InetSocketAddress remote) {
    public static Socket createListener(InetSocketAddress local) {
      return new Socket(local, new InetSocketAddress(0));
    }
  }

  private record Table(Path file, int addressBytes) {}

  /** Each read walks the kernel's whole hash table, so the table of the last match comes first. */
  private volatile List<Table> tables;

  private final Path processDirectory;
  private final boolean usesDiagnostics;

  public SocketOwners() {
    this(Path.of("/proc/self"), /* usesDiagnostics= */ true);
  }

  SocketOwners(Path processDirectory, boolean usesDiagnostics) {
    this.usesDiagnostics = usesDiagnostics;
    this.processDirectory = processDirectory;
    tables =
        List.of(
            new Table(processDirectory.resolve("net/tcp"), IPV4_BYTES),
            new Table(processDirectory.resolve("net/tcp6"), IPV6_BYTES));
  }

  /**
   * Maps each of {@code sockets} that a process has open to whether it belongs to root or to this
   * process's user. The tables can miss a socket while others open or close.
   */
  public Map<Socket, Boolean> readTrust(Collection<Socket> sockets) throws IOException {
    return readTrust(sockets, readOwnUserId());
  }

  /** As {@link #readTrust(Collection)}, with {@code trustedUserId} for this process's user. */
  public Map<Socket, Boolean> readTrust(Collection<Socket> sockets, long trustedUserId)
      throws IOException {
    Map<Socket, Boolean> trustBySocket = new HashMap<>();
    findOwners(sockets)
        .forEach(
            (socket, userId) ->
                trustBySocket.put(socket, userId == trustedUserId || userId == ROOT_USER_ID));
    return trustBySocket;
  }

  private Map<Socket, Long> findOwners(Collection<Socket> sockets) throws IOException {
    if (!usesDiagnostics || SocketDiagnostics.INSTANCE.isEmpty()) {
      return readTables(sockets);
    }
    Map<Socket, Long> ownersBySocket = new HashMap<>();
    for (Socket socket : sockets) {
      SocketDiagnostics.INSTANCE
          .get()
          .findOwner(socket)
          .ifPresent(userId -> ownersBySocket.put(socket, userId));
    }
    return ownersBySocket;
  }

  private Map<Socket, Long> readTables(Collection<Socket> sockets) throws IOException {
    Set<Socket> remaining = new HashSet<>(sockets);
    Map<Socket, Long> ownersBySocket = new HashMap<>();
    List<Table> orderedTables = tables;
    for (Table table : orderedTables) {
      // A kernel without IPv6 has no table for it.
      if (!remaining.isEmpty() && Files.exists(table.file())) {
        ownersBySocket.putAll(readOwners(table, remaining));
        remaining.removeAll(ownersBySocket.keySet());
      }
      if (ownersBySocket.isEmpty()) {
        tables = List.of(orderedTables.get(1), orderedTables.get(0));
      }
    }
    return ownersBySocket;
  }

  /** The line has the real, effective, saved and file system ids. A socket gets the last. */
  private long readOwnUserId() throws IOException {
    for (String line : Files.readAllLines(processDirectory.resolve("status"))) {
      if (line.startsWith("Uid:")) {
        return Long.parseLong(SPACES.split(line, -1)[4]);
      }
    }
    throw new IOException("%s/status has no line Uid".formatted(processDirectory));
  }

  private static Map<Socket, Long> readOwners(Table table, Set<Socket> sockets) throws IOException {
    Map<String, Socket> socketsByKey = new HashMap<>();
    for (Socket socket : sockets) {
      socketsByKey.put(
          formatAddress(socket.local(), table.addressBytes())
              + " "
              + formatAddress(socket.remote(), table.addressBytes()),
          socket);
    }
    int keyLength = 2 * (2 * table.addressBytes() + ":0000".length()) + 1;
    Map<Socket, Long> ownersBySocket = new HashMap<>();
    try (BufferedReader reader = Files.newBufferedReader(table.file())) {
      reader.readLine(); // The header.
      String line;
      while (ownersBySocket.size() < sockets.size() && (line = reader.readLine()) != null) {
        String row = line.substring(line.indexOf(": ") + 2);
        Socket socket = socketsByKey.get(row.substring(0, keyLength));
        if (socket != null) {
          String[] columns = SPACES.split(row, -1);
          // A closed socket has inode 0, and shows user 0 whoever opened it.
          if (!columns[INODE_COLUMN].equals("0")) {
            ownersBySocket.put(socket, Long.parseLong(columns[USER_ID_COLUMN]));
          }
        }
      }
    }
    return ownersBySocket;
  }

  /** The tables print each 32-bit word of an address in the machine's byte order. */
  private static String formatAddress(InetSocketAddress address, int addressBytes) {
    byte[] bytes = address.getAddress().getAddress();
    ByteBuffer words = ByteBuffer.allocate(Math.max(addressBytes, bytes.length));
    if (address.getAddress().isAnyLocalAddress()) {
      words.limit(addressBytes);
    } else if (bytes.length < addressBytes) {
      // An IPv4-mapped address: 80 zero bits, 16 one bits, and the IPv4 address.
      words.putShort(10, (short) -1).put(IPV6_BYTES - IPV4_BYTES, bytes);
    } else {
      words.put(0, bytes);
    }
    words.order(ByteOrder.nativeOrder());
    StringBuilder text = new StringBuilder();
    while (words.hasRemaining()) {
      text.append("%08X".formatted(words.getInt()));
    }
    return text.append(":%04X".formatted(address.getPort())).toString();
  }
}
