package io.tallystream.benchmarks.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.UnaryOperator;

/** An HTTP server that answers each path with the text that a test chooses. */
final class FakeLedger implements AutoCloseable {
  private final HttpServer server;

  FakeLedger(UnaryOperator<String> bodiesByPath) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write(bodiesByPath.apply(exchange.getRequestURI().getPath()).getBytes(UTF_8));
          exchange.close();
        });
    server.start();
  }

  LedgerClient createClient() {
    InetSocketAddress address = server.getAddress();
    return new LedgerClient(
        List.of(new Endpoint(address.getAddress().getHostAddress(), address.getPort())), null);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
