package io.tallystream.postgresql.testing;

import io.tallystream.postgresql.Database;
import io.tallystream.postgresql.DatabaseUrl;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL server from Debian's packages, in a temporary directory, on a loopback port, with
 * password authentication. PostgreSQL refuses to run as root, so root runs it as {@code nobody}.
 */
public final class TemporaryServer implements Closeable {
  private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path directory;
  private final Path programDirectory;
  private final List<String> settings;
  private final Database database;
  private final int port;
  private @Nullable Process postmaster;

  private TemporaryServer(List<String> settings, String password) throws IOException {
    this.settings = settings;
    programDirectory =
        findProgramDirectory()
            .orElseThrow(() -> new IOException("found no initdb; install the package postgresql"));
    port = findFreePort();
    directory =
        Files.createTempDirectory(
            "tally-postgresql-",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Path passwordFile = Files.writeString(directory.resolve("password"), password);
    database =
        new Database(
            new DatabaseUrl("jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=tally"),
            passwordFile);
    if (IS_ROOT) {
      runCommand(List.of("chown", "--recursive", "nobody", directory.toString()));
    }
  }

  public static boolean isInstalled() throws IOException {
    return findProgramDirectory().isPresent();
  }

  /** Creates and starts a server. Each of {@code settings} has the form {@code name=value}. */
  public static TemporaryServer createServer(String... settings) throws IOException {
    TemporaryServer server = new TemporaryServer(List.of(settings), UUID.randomUUID() + "\n");
    try {
      server.runCommand(
          server.createServerCommand(
              "initdb",
              "--pgdata=data",
              "--username=tally",
              "--pwfile=password",
              "--auth=scram-sha-256",
              "--encoding=UTF8",
              "--no-locale",
              "--no-sync"));
      server.startServer();
    } catch (IOException failure) {
      server.close();
      throw failure;
    }
    return server;
  }

  /** Starts a standby that has this server's current data and receives no later change. */
  public TemporaryServer createStandby() throws IOException {
    TemporaryServer standby = new TemporaryServer(settings, readPassword());
    try {
      standby.runCommand(
          standby.createServerCommand(
              "pg_basebackup",
              "--dbname=" + getClientUrl(),
              "--pgdata=data",
              "--checkpoint=fast",
              "--no-sync"));
      Files.createFile(standby.directory.resolve("data/standby.signal"));
      standby.startServer();
    } catch (IOException failure) {
      standby.close();
      throw failure;
    }
    return standby;
  }

  /** Runs a client program, such as {@code pg_dump}, in the server's temporary directory. */
  public void runClient(String program, String... arguments) throws IOException {
    List<String> command = createServerCommand(program, arguments);
    command.add("--dbname=" + getClientUrl());
    runCommand(command);
  }

  /** Restarts the server with TLS and a self-signed certificate. */
  public void enableTls() throws IOException {
    List<String> command = createServerCommand("/usr/bin/openssl", "req", "-x509", "-nodes");
    command.addAll(List.of("-subj", "/CN=localhost", "-keyout", "data/server.key"));
    command.addAll(List.of("-out", "data/server.crt"));
    runCommand(command);
    runClient("psql", "--command=ALTER SYSTEM SET ssl = on");
    killServer();
    startServer();
  }

  public int getPort() {
    return port;
  }

  public Database getDatabase() {
    return database;
  }

  /** Starts the stopped server, and returns once it accepts connections. */
  public void startServer() throws IOException {
    List<String> command =
        createServerCommand(
            "postgres",
            "-D",
            "data",
            "--port=" + port,
            "--listen_addresses=127.0.0.1",
            "--unix_socket_directories=");
    settings.forEach(setting -> command.add("--" + setting));
    // The lock file of a killed server names a process id that may have been reused.
    Files.deleteIfExists(directory.resolve("data/postmaster.pid"));
    Process process = startProcess(command);
    postmaster = process;
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (true) {
      try {
        new Database(
                new DatabaseUrl(database.url() + "&targetServerType=any"), database.passwordFile())
            .openConnection()
            .close();
        return;
      } catch (IOException | SQLException refused) {
        if (waitForExit(process, Duration.ofMillis(50)) || Instant.now().isAfter(deadline)) {
          throw new IOException("PostgreSQL did not start: " + readLog(), refused);
        }
      }
    }
  }

  /** Sends SIGKILL to every process of the server. */
  public void killServer() throws IOException {
    if (postmaster != null && postmaster.isAlive()) {
      setPaused(true);
      List<ProcessHandle> children = postmaster.descendants().toList();
      children.forEach(ProcessHandle::destroyForcibly);
      waitForExit(postmaster.destroyForcibly(), TIMEOUT);
      // A new server refuses to start while a process is attached to the old shared memory.
      Instant deadline = Instant.now().plus(TIMEOUT);
      while (children.stream().anyMatch(TemporaryServer::holdsMemory)
          && Instant.now().isBefore(deadline)) {
        LockSupport.parkNanos(10_000_000);
      }
    }
  }

  /** Sends SIGSTOP or SIGCONT to every process of the server. */
  public void setPaused(boolean paused) throws IOException {
    Process process = Objects.requireNonNull(postmaster);
    String signal = paused ? "STOP" : "CONT";
    // The postmaster is first, so that it starts no child that would be missed.
    sendSignal(signal, Stream.of(process.toHandle()));
    sendSignal(signal, process.descendants());
  }

  @Override
  public void close() throws IOException {
    if (postmaster != null && postmaster.isAlive()) {
      setPaused(false);
      // An immediate shutdown, which unlike SIGKILL removes the shared memory segments.
      sendSignal("QUIT", Stream.of(postmaster.toHandle()));
      waitForExit(postmaster, TIMEOUT);
    }
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  /** Unlike {@link ProcessHandle#isAlive}, returns false for a zombie. */
  private static boolean holdsMemory(ProcessHandle process) {
    try {
      return !Files.readString(Path.of("/proc/" + process.pid() + "/stat")).contains(") Z ");
    } catch (IOException exited) {
      return false;
    }
  }

  /** Ignores a process that has just exited. */
  private void sendSignal(String signal, Stream<ProcessHandle> processes) throws IOException {
    String pids =
        processes.map(process -> Long.toString(process.pid())).collect(Collectors.joining(" "));
    waitForExit(startProcess(List.of("sh", "-c", "kill -s " + signal + " " + pids)), TIMEOUT);
  }

  private List<String> createServerCommand(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    command.add(programDirectory.resolve(program).toString());
    command.addAll(List.of(arguments));
    return command;
  }

  private void runCommand(List<String> command) throws IOException {
    Process process = startProcess(command);
    if (!waitForExit(process, TIMEOUT) || process.exitValue() != 0) {
      throw new IOException("%s failed: %s".formatted(command, readLog()));
    }
  }

  private Process startProcess(List<String> command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("PGPASSWORD", readPassword().strip());
    return builder
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("server.log").toFile()))
        .start();
  }

  private String getClientUrl() {
    return database.url().text().substring("jdbc:".length());
  }

  private String readPassword() throws IOException {
    return Files.readString(directory.resolve("password"));
  }

  private String readLog() throws IOException {
    return Files.readString(directory.resolve("server.log"));
  }

  private static boolean waitForExit(Process process, Duration timeout) throws IOException {
    try {
      return process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for pid=" + process.pid(), interruption);
    }
  }

  private static Optional<Path> findProgramDirectory() throws IOException {
    if (!Files.isDirectory(INSTALLATIONS)) {
      return Optional.empty();
    }
    try (Stream<Path> versions = Files.list(INSTALLATIONS)) {
      return versions
          .map(version -> version.resolve("bin"))
          .filter(programs -> Files.exists(programs.resolve("initdb")))
          .max(Comparator.naturalOrder());
    }
  }

  /**
   * The port is below the ephemeral range, so that no outgoing connection takes it during a
   * restart.
   */
  private static int findFreePort() throws IOException {
    for (int attempt = 1; ; attempt++) {
      try (ServerSocket socket =
          new ServerSocket(
              ThreadLocalRandom.current().nextInt(19_000, 20_000),
              1,
              InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException taken) {
        if (attempt == 100) {
          throw taken;
        }
      }
    }
  }
}
