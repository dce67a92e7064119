package io.tallystream.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * On a cluster without TLS, the bearer token that grants admin access, and the key that its nodes
 * prove to each other. The file is read at each use, so replacing it needs no restart.
 */
public record AdminSecret(Path file) {
  private static final String SCHEME = "Bearer ";
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final int RANDOM_BYTE_COUNT = 32;

  /** Creates the file with mode 0600 unless it exists. Of concurrent callers, one succeeds. */
  public void createIfMissing() throws IOException {
    if (Files.exists(file)) {
      return;
    }
    byte[] randomBytes = new byte[RANDOM_BYTE_COUNT];
    new SecureRandom().nextBytes(randomBytes);
    Path candidate = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".tmp");
    try {
      OwnerOnlyFiles.writeText(candidate, HexFormat.of().formatHex(randomBytes) + "\n");
      // Unlike a rename, a link never replaces the secret of another caller.
      Files.createLink(file, candidate);
    } catch (FileAlreadyExistsException createdConcurrently) {
      // The other caller's secret is as good.
    } finally {
      Files.delete(candidate);
    }
  }

  /** Returns the value of the Authorization header. */
  public String readAuthorization() throws IOException {
    String secret = Files.readString(file).strip();
    if (secret.isEmpty()) {
      throw new IOException("%s is empty; delete it to get a new secret".formatted(file));
    }
    return SCHEME + secret;
  }

  /** Returns the HMAC-SHA256 of the concatenated {@code parts} under this secret. */
  public byte[] computeMac(byte[]... parts) throws IOException {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(readAuthorization().getBytes(UTF_8), MAC_ALGORITHM));
      Arrays.stream(parts).forEach(mac::update);
      return mac.doFinal();
    } catch (GeneralSecurityException missing) {
      throw new IllegalStateException("every Java runtime has " + MAC_ALGORITHM, missing);
    }
  }

  /** Returns whether {@code authorization} has the secret; false if the file is unusable. */
  public boolean matchesAuthorization(String authorization) {
    try {
      return MessageDigest.isEqual(
          readAuthorization().getBytes(UTF_8), authorization.getBytes(UTF_8));
    } catch (IOException unusable) {
      return false;
    }
  }
}
