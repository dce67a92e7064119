package io.tallystream.cluster.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.http.HttpRequest;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.Principal.Kind;
import io.tallystream.runtime.security.CertificateAuthority;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.Identity;
import io.tallystream.runtime.security.OwnerOnlyFiles;
import io.tallystream.runtime.security.RevocationList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** The credentials directory of a cluster; docs/security.md lists its files. */
public record CredentialStore(Path directory) {
  /** The name of the administrator, reader, monitor and gateway credentials of a new cluster. */
  public static final String DEFAULT_NAME = "default";

  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(5 * 365);

  /** The directory's name beside a generated configuration file. */
  public static final String DIRECTORY_NAME = "credentials";

  public static final List<Principal> DEFAULT_PRINCIPALS =
      Stream.of(Kind.ADMIN, Kind.READER, Kind.MONITOR, Kind.GATEWAY)
          .map(kind -> new Principal(kind, DEFAULT_NAME))
          .toList();

  private static final String CERTIFICATE_FILE_NAME = "ca.crt";
  private static final String NODES_DIRECTORY_NAME = "nodes";
  private static final String TLS_NAMES_FILE_NAME = "tls-names.txt";
  private static final String AUTHORITY_FILE_NAME = "authority.pem";
  private static final String NEXT_AUTHORITY_FILE_NAME = "next-authority.pem";
  private static final String REVOCATIONS_FILE_NAME = "revocations.txt";

  /**
   * The list never shrinks and must fit one HTTP body, so most of that is kept for later
   * revocations.
   */
  private static final int MAX_BULK_LIST_BYTES = HttpRequest.MAX_BODY_BYTES / 4;

  private static final int MAX_UNCHECKED_REVOCATION_COUNT = 1_000;

  public static Principal getPrincipal(NodeSpec node) {
    return new Principal(Kind.valueOf(node.role().name()), node.name());
  }

  /** Returns whether this directory belongs to a cluster already, with or without the authority. */
  public boolean exists() {
    return Files.exists(directory.resolve(AUTHORITY_FILE_NAME))
        || Files.exists(directory.resolve(CERTIFICATE_FILE_NAME));
  }

  public boolean hasAuthority() {
    return Files.exists(directory.resolve(AUTHORITY_FILE_NAME));
  }

  /** Returns the file that holds a rotation's new authority until that becomes the issuer. */
  public Path getNextAuthorityFile() {
    return directory.resolve(NEXT_AUTHORITY_FILE_NAME);
  }

  /** Writes the key first, from which {@link #completeAuthority} derives the other files. */
  public void createAuthority(String clusterId) throws IOException {
    try {
      OwnerOnlyFiles.rewriteText(
          directory.resolve(AUTHORITY_FILE_NAME),
          CertificateAuthority.createAuthority(clusterId).credential().formatPem());
    } catch (GeneralSecurityException failure) {
      throw new IOException("cannot create the authority: " + failure.getMessage(), failure);
    }
    completeAuthority();
  }

  /** Writes the files that an interrupted {@link #createAuthority} has left out. */
  public void completeAuthority() throws IOException {
    if (!Files.exists(directory.resolve(CERTIFICATE_FILE_NAME))) {
      if (!Files.exists(directory.resolve(REVOCATIONS_FILE_NAME))) {
        revokePrincipals(List.of());
      }
      OwnerOnlyFiles.rewriteText(
          directory.resolve(CERTIFICATE_FILE_NAME),
          readAuthority().credential().formatAuthorities());
    }
  }

  /** Makes {@code authority} the issuer of later credentials and revocation lists. */
  public void writeAuthority(Credential authority) throws IOException {
    OwnerOnlyFiles.rewriteText(
        directory.resolve(CERTIFICATE_FILE_NAME), authority.formatAuthorities());
    OwnerOnlyFiles.rewriteText(directory.resolve(AUTHORITY_FILE_NAME), authority.formatPem());
  }

  /** Reads the credentials of all holders that have a file here, including unusable ones. */
  public List<Credential> readHolderCredentials() throws IOException {
    List<Credential> credentials = new ArrayList<>();
    for (Path file : listHolderFiles()) {
      credentials.add(Credential.readFile(file));
    }
    return credentials;
  }

  private List<Path> listHolderFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory, 2, FileVisitOption.FOLLOW_LINKS)) {
      return files
          .filter(
              path ->
                  directory.relativize(path).getNameCount() == 2
                      && path.toString().endsWith(".pem"))
          .toList();
    }
  }

  /**
   * Issues credentials to those {@code principals} that have no file and were never revoked, or are
   * nodes whose credential is not revoked and names another host, or was revoked by their removal.
   */
  public void issueInitialCredentials(List<Principal> principals, ClusterSpec spec)
      throws IOException {
    RevocationList revocations = readRevocations(readAuthority().credential());
    List<Principal> missing = new ArrayList<>();
    for (Principal principal : principals) {
      NodeSpec node =
          principal.kind().isNode() ? spec.findNode(principal.name()).orElse(null) : null;
      if (Files.exists(getRemovalMarker(principal))
          || (Files.exists(getFile(principal))
              ? node != null
                  && needsNewHost(Credential.readFile(getFile(principal)), node.host(), revocations)
              : !revocations.isRevoked(new Identity(principal, 0)))) {
        missing.add(principal);
      }
    }
    issueCredentials(missing, spec, DEFAULT_VALIDITY);
  }

  /** Lets {@link #issueInitialCredentials} serve a later node with the name of {@code removed}. */
  public void recordRemoval(Principal removed) throws IOException {
    OwnerOnlyFiles.writeText(getRemovalMarker(removed), "");
  }

  private Path getRemovalMarker(Principal principal) {
    return getFile(principal).resolveSibling(principal.name() + ".removed");
  }

  private static boolean needsNewHost(
      Credential credential, String host, RevocationList revocations) throws IOException {
    try {
      return !namesHost(credential, host)
          && !revocations.isRevoked(Identity.parseCertificate(credential.certificate()));
    } catch (GeneralSecurityException invalid) {
      throw new IOException(
          "cannot read the holder of %s: %s".formatted(credential, invalid), invalid);
    }
  }

  /** Returns whether clients accept {@code credential} from a server at {@code host}. */
  public static boolean namesHost(Credential credential, String host) throws IOException {
    try {
      Collection<List<?>> names = credential.certificate().getSubjectAlternativeNames();
      // The JDK gives an IPv6 address in its long form.
      String expected = host.contains(":") ? InetAddress.getByName(host).getHostAddress() : host;
      return names != null
          && names.stream().anyMatch(name -> expected.equalsIgnoreCase(name.get(1).toString()));
    } catch (GeneralSecurityException invalid) {
      throw new IOException(
          "cannot read the names in %s: %s".formatted(credential, invalid), invalid);
    }
  }

  /** Copies what {@code node} needs, and what {@code cluster status} needs, to {@code target}. */
  public void copyNodeFiles(NodeSpec node, CredentialStore target) throws IOException {
    for (Path file :
        List.of(
            getFile(getPrincipal(node)),
            getFile(new Principal(Kind.MONITOR, DEFAULT_NAME)),
            directory.resolve(CERTIFICATE_FILE_NAME),
            directory.resolve(REVOCATIONS_FILE_NAME))) {
      copyFile(file, target);
    }
  }

  private void copyFile(Path file, CredentialStore target) throws IOException {
    OwnerOnlyFiles.writeBytes(
        target.directory.resolve(directory.relativize(file)), Files.readAllBytes(file));
  }

  /**
   * Copies the authority, its lists and the clients' files, by which a rotation finds its holders,
   * to {@code target}. Returns the certificates that the authority trusts.
   */
  public List<X509Certificate> copyAuthority(CredentialStore target) throws IOException {
    for (String name : List.of(AUTHORITY_FILE_NAME, CERTIFICATE_FILE_NAME, REVOCATIONS_FILE_NAME)) {
      copyFile(directory.resolve(name), target);
    }
    if (Files.exists(getNextAuthorityFile())) {
      copyFile(getNextAuthorityFile(), target);
    }
    for (Path file : listHolderFiles()) {
      if (!file.startsWith(directory.resolve(NODES_DIRECTORY_NAME))) {
        copyFile(file, target);
      }
    }
    target.addTlsNames(readTlsNames());
    return readAuthority().credential().listAuthorities();
  }

  /** Writes a credential in the format that browsers import, and returns its random password. */
  public String exportPkcs12(Principal principal, Path file) throws IOException {
    String password = UUID.randomUUID().toString();
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try {
      readCredential(principal)
          .createKeyStore("PKCS12", password.toCharArray())
          .store(content, password.toCharArray());
    } catch (GeneralSecurityException failure) {
      throw new IOException("cannot write %s: %s".formatted(file, failure), failure);
    }
    OwnerOnlyFiles.writeBytes(file, content.toByteArray());
    return password;
  }

  /** Returns the path of the credential of {@code principal}, whether or not it exists. */
  public Path getFile(Principal principal) {
    return principal.kind().isNode()
        ? directory.resolve(NODES_DIRECTORY_NAME).resolve(principal.name() + ".pem")
        : directory
            .resolve(principal.kind().name().toLowerCase(Locale.ROOT))
            .resolve(principal.name() + ".pem");
  }

  /** Returns whether a worker named {@code name}, current or removed, has a credential here. */
  public boolean hasFile(Principal principal) {
    return Files.exists(getFile(principal));
  }

  /** Returns whether {@code principal} has a file, or has had a credential that was revoked. */
  public boolean wasIssued(Principal principal) {
    try {
      return hasFile(principal)
          || (exists()
              && readRevocations(readAuthority().credential())
                  .isRevoked(new Identity(principal, 0)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Reads the credential of {@code principal}, and refuses one that names another holder. */
  public Credential readCredential(Principal principal) throws IOException {
    Path file = getFile(principal);
    Credential credential = Credential.readFile(file);
    try {
      credential.certificate().checkValidity();
      if (!credential.getPrincipal().equals(principal)) {
        throw new GeneralSecurityException("it was issued to " + credential.getPrincipal());
      }
      if (principal.kind().isNode()) {
        credential.verifyIntegrity();
      }
    } catch (GeneralSecurityException invalid) {
      throw new IOException("cannot use %s: %s".formatted(file, invalid.getMessage()), invalid);
    }
    return credential;
  }

  /** Makes every node certificate that is issued from now on also name {@code names}. */
  public void addTlsNames(List<String> names) throws IOException {
    List<String> allNames =
        Stream.concat(readTlsNames().stream(), names.stream()).distinct().toList();
    OwnerOnlyFiles.rewriteText(
        directory.resolve(TLS_NAMES_FILE_NAME), String.join("\n", allNames) + "\n");
  }

  private List<String> readTlsNames() throws IOException {
    Path file = directory.resolve(TLS_NAMES_FILE_NAME);
    return Files.exists(file)
        ? Files.readAllLines(file).stream()
            .map(String::strip)
            .filter(name -> !name.isEmpty())
            .toList()
        : List.of();
  }

  /** Writes a new credential for each of {@code principals}. Earlier ones stay valid. */
  public void issueCredentials(List<Principal> principals, ClusterSpec spec, Duration validity)
      throws IOException {
    CertificateAuthority authority = readAuthority();
    long generation = readRevocations(authority.credential()).getVersion();
    List<String> tlsNames = readTlsNames();
    Function<Principal, List<String>> findHosts =
        principal ->
            spec.findNode(principal.name()).stream()
                .filter(node -> getPrincipal(node).equals(principal))
                .flatMap(node -> Stream.concat(Stream.of(node.host()), tlsNames.stream()))
                .distinct()
                .toList();
    try {
      principals.parallelStream()
          .forEach(
              principal -> {
                try {
                  Credential credential =
                      authority.issueCredential(
                          new Identity(principal, generation),
                          findHosts.apply(principal),
                          validity);
                  OwnerOnlyFiles.rewriteText(getFile(principal), credential.formatPem());
                  Files.deleteIfExists(getRemovalMarker(principal));
                } catch (IOException | GeneralSecurityException failure) {
                  throw new UncheckedIOException(
                      new IOException(
                          "cannot write %s: %s".formatted(getFile(principal), failure), failure));
                }
              });
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  /** Adds {@code principals} to this directory's revocation list, and returns the new list. */
  public RevocationList revokePrincipals(List<Principal> principals) throws IOException {
    return extendList(principals, List.of());
  }

  /** Like {@link #revokePrincipals}, and also retires {@code retiredAuthorities}. */
  public RevocationList extendList(
      List<Principal> principals, List<X509Certificate> retiredAuthorities) throws IOException {
    // After a restore, this list may be older than the one whose version a credential carries.
    // The current time exceeds every version that another copy of the directory has signed.
    long minVersion = principals.isEmpty() ? 0 : System.currentTimeMillis();
    CertificateAuthority authority = readAuthority();
    try (FileChannel lockFile = openLockFile()) {
      lockFile.lock();
      RevocationList list =
          authority.extendList(
              readRevocations(authority.credential()), principals, retiredAuthorities, minVersion);
      if (principals.size() > MAX_UNCHECKED_REVOCATION_COUNT
          && list.getText().length() > MAX_BULK_LIST_BYTES) {
        throw new ConfigurationException(
            "nothing was revoked, because %d holders would grow the revocation list to %d bytes; past %d bytes, a command may revoke at most %d"
                .formatted(
                    principals.size(),
                    list.getText().length(),
                    MAX_BULK_LIST_BYTES,
                    MAX_UNCHECKED_REVOCATION_COUNT));
      }
      OwnerOnlyFiles.rewriteText(directory.resolve(REVOCATIONS_FILE_NAME), list.getText());
      return list;
    } catch (GeneralSecurityException failure) {
      throw new IOException("cannot sign the revocation list: " + failure.getMessage(), failure);
    }
  }

  /**
   * Ends the trust in each authority that this directory's list retires, as in a copy from during a
   * rotation. Refuses a directory whose own authority is retired.
   */
  public void removeRetiredAuthorities() throws IOException {
    Credential authority = readAuthority().credential();
    RevocationList list = readRevocations(authority);
    if (list.isRetired(authority.certificate())) {
      throw new ConfigurationException(
          "a rotation has retired the authority %s; use a copy of the credentials from after that rotation"
              .formatted(authority.certificate().getSubjectX500Principal()));
    }
    List<X509Certificate> trusted =
        authority.otherAuthorities().stream().filter(other -> !list.isRetired(other)).toList();
    if (trusted.size() < authority.otherAuthorities().size()) {
      revokePrincipals(List.of()); // A retired authority may have signed a part of the list.
      writeAuthority(authority.withAuthorities(trusted));
    }
  }

  /** Merges the signed list {@code text} into this directory's, which may be an old copy. */
  public void adoptRevocations(String text) throws IOException {
    Credential authority = readAuthority().credential();
    try (FileChannel lockFile = openLockFile()) {
      lockFile.lock();
      OwnerOnlyFiles.rewriteText(
          directory.resolve(REVOCATIONS_FILE_NAME),
          readRevocations(authority)
              .mergeList(RevocationList.parseList(text, authority))
              .getText());
    }
  }

  /** Its lock keeps two concurrent commands from overwriting each other's revocations. */
  private FileChannel openLockFile() throws IOException {
    return FileChannel.open(
        directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** Replaces the list of {@code target}, if it has one, with this directory's. */
  public void copyRevocations(CredentialStore target) throws IOException {
    Path targetFile = target.directory.resolve(REVOCATIONS_FILE_NAME);
    if (Files.exists(targetFile)) {
      OwnerOnlyFiles.writeBytes(
          targetFile, Files.readAllBytes(directory.resolve(REVOCATIONS_FILE_NAME)));
    }
  }

  /** Returns this directory's list, which is empty if there is no file. */
  public RevocationList readRevocations(Credential verifier) throws IOException {
    Path file = directory.resolve(REVOCATIONS_FILE_NAME);
    try {
      return Files.exists(file)
          ? RevocationList.parseList(Files.readString(file, ISO_8859_1), verifier)
          : RevocationList.EMPTY;
    } catch (MalformedDataException invalid) {
      throw new IOException(file + ": " + invalid.getMessage(), invalid);
    }
  }

  public CertificateAuthority readAuthority() throws IOException {
    return new CertificateAuthority(Credential.readFile(directory.resolve(AUTHORITY_FILE_NAME)));
  }
}
