package io.tallystream.cli;

import io.tallystream.cluster.config.ConfigurationException;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.security.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import picocli.CommandLine.Option;

/** The options that name the holders of credentials. */
final class HolderOptions {
  private static final int MAX_RANGE_LENGTH = 1_000_000;

  @Option(
      names = "--site",
      split = ",",
      paramLabel = "ID[-ID]",
      description = "Sites, each of which sends only its own site_id.")
  private List<String> siteRanges = new ArrayList<>();

  @Option(names = "--gateway", paramLabel = "NAME", description = "Sends for any site.")
  private List<String> gateways = new ArrayList<>();

  @Option(names = "--reader", paramLabel = "NAME", description = "Reads the ledger.")
  private List<String> readers = new ArrayList<>();

  @Option(names = "--monitor", paramLabel = "NAME", description = "Reads status and metrics.")
  private List<String> monitors = new ArrayList<>();

  @Option(names = "--admin", paramLabel = "NAME", description = "Administers the cluster.")
  private List<String> administrators = new ArrayList<>();

  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "A node in cluster.conf or, to revoke, a removed worker.")
  private List<String> nodeNames = new ArrayList<>();

  /** Returns the holders; {@code findNodePrincipal} resolves the names of nodes. */
  List<Principal> listPrincipals(Function<String, Principal> findNodePrincipal) {
    List<Principal> principals = new ArrayList<>();
    nodeNames.forEach(name -> principals.add(findNodePrincipal.apply(name)));
    gateways.forEach(name -> principals.add(new Principal(Kind.GATEWAY, name)));
    readers.forEach(name -> principals.add(new Principal(Kind.READER, name)));
    monitors.forEach(name -> principals.add(new Principal(Kind.MONITOR, name)));
    administrators.forEach(name -> principals.add(new Principal(Kind.ADMIN, name)));
    try {
      principals.forEach(Identity::checkPrincipal);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException(String.valueOf(invalid.getMessage()), invalid);
    }
    for (String range : siteRanges) {
      parseSiteRange(range)
          .forEach(siteId -> principals.add(new Principal(Kind.SITE, Long.toString(siteId))));
    }
    return principals;
  }

  private static LongStream parseSiteRange(String range) {
    String problem =
        "--site %s must be a site_id from 0 to %d, or an ascending range of at most %d"
            .formatted(range, Long.MAX_VALUE, MAX_RANGE_LENGTH);
    String[] bounds = range.split("-", 2);
    try {
      long firstId = Long.parseLong(bounds[0]);
      long lastId = Long.parseLong(bounds[bounds.length - 1]);
      if (lastId < firstId || lastId - firstId >= MAX_RANGE_LENGTH) {
        throw new ConfigurationException(problem);
      }
      return LongStream.rangeClosed(firstId, lastId);
    } catch (NumberFormatException invalid) {
      throw new ConfigurationException(problem, invalid);
    }
  }
}
