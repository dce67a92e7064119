package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cluster.admin.credentials.AuthorityRotation;
import io.tallystream.cluster.admin.credentials.RevocationPublisher;
import io.tallystream.cluster.admin.credentials.SecureClusterSetup;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.runtime.Principal;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tally credentials}. */
@Command(
    name = "credentials",
    description =
        "Issue and revoke the credentials of a cluster that uses TLS, and rotate its authority.",
    footer = {
      "  tally credentials issue --directory my-cluster --site 1-40000",
      "  tally credentials revoke --directory my-cluster --site 17"
    })
final class CredentialsCommand {
  @Spec private CommandSpec command;

  @Command(
      name = "issue",
      description = "Write one PEM file for each holder. Earlier credentials stay valid.",
      footer = {
        "  tally credentials issue --directory my-cluster --site 1-40000",
        "  tally credentials issue --directory my-cluster --reader billing",
        "  tally credentials issue --directory my-cluster --monitor browser --pkcs12"
      })
  void issueCredentials(
      @Mixin DirectoryOption directoryOption,
      @ArgGroup(exclusive = false, multiplicity = "1") HolderOptions holders,
      @Option(
              names = "--validity-days",
              paramLabel = "N",
              defaultValue = "1825",
              description = "Days until the credential expires. Default: ${DEFAULT-VALUE}.")
          int validityDays,
      @Option(
              names = "--pkcs12",
              description = "Also write a .p12 file for a browser, and print its password.")
          boolean pkcs12,
      @Option(
              names = "--tls-name",
              paramLabel = "HOST",
              split = ",",
              description =
                  "A load balancer's name or IP address, for this and every later node certificate.")
          @Nullable List<String> tlsNames)
      throws IOException {
    if (validityDays < 1) {
      throw new ConfigurationException(
          "--validity-days %d must be positive".formatted(validityDays));
    }
    ClusterConfig config = directoryOption.openCluster().getConfig();
    CredentialStore store = config.getCredentialStore();
    List<Principal> principals =
        holders.listPrincipals(name -> CredentialStore.getPrincipal(config.getNode(name)));
    if (tlsNames != null) {
      checkTlsNames(tlsNames, principals);
      store.addTlsNames(tlsNames);
    }
    RevocationPublisher.adoptClusterLists(config);
    store.issueCredentials(principals, config.spec(), Duration.ofDays(validityDays));
    if (principals.stream().anyMatch(principal -> principal.kind().isNode())
        && Files.exists(config.file().resolveSibling(SecureClusterSetup.BUNDLES_DIRECTORY_NAME))) {
      SecureClusterSetup.createMissingCredentials(config);
      SecureClusterSetup.writeHostBundles(config);
    }
    PrintWriter out = command.commandLine().getOut();
    for (Principal principal : principals) {
      Path file = store.getFile(principal);
      out.println(file);
      if (pkcs12) {
        Path exported = file.resolveSibling(principal.name() + ".p12");
        out.printf("%s (password: %s)%n", exported, store.exportPkcs12(principal, exported));
      }
    }
  }

  private static void checkTlsNames(List<String> tlsNames, List<Principal> principals) {
    if (principals.stream().noneMatch(principal -> principal.kind().isNode())) {
      throw new ConfigurationException("--tls-name needs --node, since only nodes serve");
    }
    for (String name : tlsNames) {
      if (!name.matches("[A-Za-z0-9][A-Za-z0-9.-]*|[0-9A-Fa-f]*(:[0-9A-Fa-f]*){2,7}")) {
        throw new ConfigurationException(
            "--tls-name %s must be a host name or an IP address, without a port".formatted(name));
      }
    }
  }

  @Command(
      name = "revoke",
      description = {
        "Revoke every credential issued so far to the holders, on the running nodes too.",
        "Exits with 1 if a node did not confirm; it then fetches the list from other nodes."
      },
      footer = "  tally credentials revoke --directory my-cluster --site 17")
  int revokeCredentials(
      @Mixin DirectoryOption directoryOption,
      @ArgGroup(exclusive = false) @Nullable HolderOptions holders,
      @Option(
              names = "--upload",
              description = "Upload this directory's revocations, also without new holders.")
          boolean upload,
      @Option(
              names = "--unknown-holder",
              description = "Also revoke a named holder that has no file in this directory.")
          boolean allowsUnknownHolder)
      throws IOException {
    ClusterConfig config = directoryOption.openCluster().getConfig();
    if (holders == null && !upload) {
      throw new ConfigurationException("give a holder, such as --site 17, or --upload");
    }
    List<Principal> principals =
        holders == null
            ? List.of()
            : holders.listPrincipals(name -> findRevocableNode(config, name));
    if (!allowsUnknownHolder) {
      checkHolders(config.getCredentialStore(), principals);
    }
    RevocationPublisher.Result result = RevocationPublisher.revokePrincipals(config, principals);
    int nodeCount = config.spec().nodes().size();
    command
        .commandLine()
        .getOut()
        .printf(
            "Revocation list %d is in force on %d of %d nodes.%n",
            result.version(), nodeCount - result.unconfirmedNodes().size(), nodeCount);
    if (result.unconfirmedNodes().isEmpty()) {
      return 0;
    }
    command
        .commandLine()
        .getErr()
        .printf(
            "tally: not confirmed by %s; repeat this command if no coordinator confirmed%n",
            String.join(", ", result.unconfirmedNodes()));
    return 1;
  }

  @Command(
      name = "rotate-authority",
      description =
          "Replace the certificate authority of a running cluster in three steps. Each can be repeated.",
      footer = "  tally credentials rotate-authority start --directory my-cluster")
  void rotateAuthority(
      @Mixin DirectoryOption directoryOption,
      @Parameters(paramLabel = "STEP", description = "start, switch or finish.")
          AuthorityRotation.Step step,
      @Option(
              names = "--lock-out-clients",
              description =
                  "Proceed although clients still use the previous authority; they lose access.")
          boolean locksOutClients)
      throws IOException {
    Optional<String> outdatedClients =
        AuthorityRotation.runStep(directoryOption.openCluster().getConfig(), step, locksOutClients);
    String nodeStep = "Copy hosts/HOST/credentials to each host";
    String rotateCommand = "tally credentials rotate-authority";
    String directory = directoryOption.getDirectory().toString();
    command
        .commandLine()
        .getOut()
        .println(
            switch (step) {
              case START ->
                  "The credential files now also trust the new authority.%n1. %s.%n2. Run: %s switch --directory %s"
                      .formatted(nodeStep, rotateCommand, directory);
              case SWITCH ->
                  outdatedClients.isPresent()
                      ? "The new authority has issued the clients' credentials again. The nodes keep theirs, because %s.%n1. Give every client its new file and ca.crt.%n2. Run again: %s switch --directory %s"
                          .formatted(outdatedClients.get(), rotateCommand, directory)
                      : "The new authority has issued every credential again.%n1. Give every client its new file and ca.crt.%n2. %s.%n3. Run: %s finish --directory %s"
                          .formatted(nodeStep, rotateCommand, directory);
              case FINISH ->
                  "The credential files now trust one authority.%n1. %s.%n2. Back up the credentials directory."
                      .formatted(nodeStep);
            });
  }

  /** A site without a file is only reported, because a range may include unused ids. */
  private void checkHolders(CredentialStore store, List<Principal> principals) {
    List<String> unknownSiteIds = new ArrayList<>();
    for (Principal holder : principals) {
      if (holder.kind() == Principal.Kind.SITE) {
        if (!store.hasFile(holder)) {
          unknownSiteIds.add(holder.name());
        }
      } else if (!holder.kind().isNode() && !store.wasIssued(holder)) {
        throw new ConfigurationException(
            "nothing was revoked, because %s does not exist; correct name=%s, or add --unknown-holder if its file was deleted or another copy of this directory issued it"
                .formatted(store.getFile(holder), holder.name()));
      }
    }
    if (!unknownSiteIds.isEmpty()) {
      command
          .commandLine()
          .getErr()
          .printf(
              "tally: %d of these sites, such as site_id=%s, have no file in %s; check the ids%n",
              unknownSiteIds.size(), unknownSiteIds.get(0), store.directory());
    }
  }

  /** The credential file of a removed worker or ledger node stays. */
  private static Principal findRevocableNode(ClusterConfig config, String name) {
    return Stream.of(Principal.Kind.WORKER, Principal.Kind.LEDGER)
        .map(kind -> new Principal(kind, name))
        .filter(
            removed ->
                config.spec().findNode(name).isEmpty()
                    && config.getCredentialStore().hasFile(removed))
        .findFirst()
        .orElseGet(() -> CredentialStore.getPrincipal(config.getNode(name)));
  }
}
