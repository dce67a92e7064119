package io.tallystream.protocol.transport;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.config.ClusterDefinition;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Handshake;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.runtime.Principal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates and checks the handshakes of one node. A failed check throws MalformedDataException. */
final class Handshakes {
  /** A node speaks the protocol versions from its active level to its supported level. */
  private final FeatureLevel level;

  private final ClusterSpec spec;
  private final String localName;
  private final ByteString definitionHash;

  Handshakes(ClusterSpec spec, String localName, FeatureLevel level) {
    this.level = level;
    this.spec = spec;
    this.localName = localName;
    definitionHash = ClusterDefinition.fromSpec(spec).computeHash();
  }

  Handshake createHandshake(String recipient, boolean background) {
    Handshake.Builder handshake =
        Handshake.newBuilder()
            .setProtocolVersion(level.getActiveLevel())
            .setMaxProtocolVersion(level.getSupportedLevel())
            .setClusterId(spec.clusterId())
            .setSender(localName)
            .setRecipient(recipient)
            .setBackground(background);
    spec.findNode(localName)
        .ifPresent(
            node ->
                handshake
                    .setDefinitionHash(definitionHash)
                    .setNodeAddress(node.getNodeEndpoint().toString()));
    return handshake.build();
  }

  /** Returns the sender's role, or null for a peer on loopback that is not in the configuration. */
  @Nullable Role checkHandshake(Handshake handshake, Principal principal) {
    checkField("cluster_id", handshake.getClusterId(), spec.clusterId());
    checkField("recipient", handshake.getRecipient(), localName);
    Role configuredRole = spec.findNode(handshake.getSender()).map(NodeSpec::role).orElse(null);
    if (principal.kind() == Principal.Kind.LOCAL) {
      return configuredRole;
    }
    checkField("sender", handshake.getSender(), principal.name());
    if (!principal.kind().isNode()) {
      throw new MalformedDataException("kind=%s is not a node's".formatted(principal.kind()));
    }
    Role certifiedRole = Role.valueOf(principal.kind().name());
    checkField("role", certifiedRole, Objects.requireNonNullElse(configuredRole, certifiedRole));
    return certifiedRole;
  }

  /**
   * Returns whether the sender has another definition, or an address but {@code expectedAddress}.
   */
  boolean isDisagreeing(Handshake handshake, @Nullable String expectedAddress) {
    return !handshake.getNodeAddress().isEmpty()
        && spec.findNode(localName).isPresent()
        && (!handshake.getDefinitionHash().equals(definitionHash)
            || (expectedAddress != null && !expectedAddress.equals(handshake.getNodeAddress())));
  }

  /** Returns the highest feature level that the sender supports. */
  static int getSupportedLevel(Handshake handshake) {
    return Math.max(handshake.getProtocolVersion(), handshake.getMaxProtocolVersion());
  }

  /** Checks that each end supports the other's active level. */
  static void checkVersion(Handshake handshake, FeatureLevel level) {
    if (handshake.getProtocolVersion() > level.getSupportedLevel()
        || getSupportedLevel(handshake) < level.getActiveLevel()) {
      throw new MalformedDataException(
          "handshake of sender=%.100s has protocol_version=%d to %d, expected %d to %d"
              .formatted(
                  handshake.getSender(),
                  handshake.getProtocolVersion(),
                  getSupportedLevel(handshake),
                  level.getActiveLevel(),
                  level.getSupportedLevel()));
    }
  }

  static void checkField(String name, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new MalformedDataException(
          "handshake has %s=%.100s, expected %s".formatted(name, actual, expected));
    }
  }
}
