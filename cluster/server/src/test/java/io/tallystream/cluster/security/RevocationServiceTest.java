package io.tallystream.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Revocations;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.CertificateAuthority;
import io.tallystream.runtime.security.Identity;
import io.tallystream.runtime.security.RevocationList;
import io.tallystream.runtime.security.TlsContext;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationServiceTest {
  private static final class RecordingMessenger implements Messenger {
    final Set<String> recipients = new LinkedHashSet<>();
    Handler handler;
    Consumer<String> disconnectListener;

    @Override
    public void sendMessage(String nodeName, Priority priority, Envelope envelope) {
      recipients.add(nodeName);
    }

    @Override
    public Requests getRequests() {
      throw new UnsupportedOperationException("revocations use no requests");
    }

    @Override
    public void setHandler(Envelope.BodyCase type, Handler newHandler) {
      handler = newHandler;
    }

    @Override
    public void addDisconnectListener(Consumer<String> listener) {
      disconnectListener = listener;
    }
  }

  @Test
  void fetchesListFromWorkerBeforeAcceptingSites(@TempDir Path directory) throws Exception {
    CertificateAuthority authority = CertificateAuthority.createAuthority("test");
    Principal site = new Principal(Principal.Kind.SITE, "17");
    String listText = authority.revokePrincipals(RevocationList.EMPTY, List.of(site)).getText();
    TlsContext tls = new TlsContext(authority.credential());
    ClusterConfig config =
        new ClusterTemplate().setTls(true).createConfig(directory.resolve("cluster.conf"));
    RecordingMessenger messenger = new RecordingMessenger();

    try (ProcessEnvironment environment =
        ProcessEnvironment.createEnvironment(
            new ProcessEnvironment.Options("worker-0", directory, 1, false, null))) {
      // One task, so that no timeout can end the exchange.
      List<Boolean> acceptingStates =
          environment.callOnEventLoop(
              () -> {
                RevocationService service =
                    RevocationService.start(environment, tls, config, "worker-0", messenger);
                messenger.recipients.stream()
                    .filter(name -> !name.equals("worker-1"))
                    .forEach(messenger.disconnectListener);
                boolean before = tls.isAcceptingSites() || service.getInitialExchange().isDone();
                messenger.handler.handleMessage(
                    "worker-1",
                    Envelope.newBuilder()
                        .setRevocations(Revocations.newBuilder().setText(listText))
                        .build());
                return List.of(
                    before, tls.isAcceptingSites() && service.getInitialExchange().isDone());
              });

      assertThat(acceptingStates).containsExactly(false, true);
      assertThat(tls.getRevocations().isRevoked(new Identity(site, 0))).isTrue();
    }
  }
}
