package io.tallystream.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialStoreTest {
  @Test
  void completesAnAuthorityWhoseCreationHasFailed(@TempDir Path directory) throws IOException {
    CredentialStore store = new CredentialStore(directory);
    Path keyFile = directory.resolve("authority.pem");
    Path certificateFile = directory.resolve("ca.crt");
    // A directory at the key's path makes its write fail.
    Path blockingFile = Files.createFile(Files.createDirectory(keyFile).resolve("file"));
    assertThatThrownBy(() -> store.createAuthority("billing")).isInstanceOf(IOException.class);
    Files.delete(blockingFile);
    Files.delete(keyFile);
    assertThat(store.exists()).isFalse();

    store.createAuthority("billing");
    String certificate = Files.readString(certificateFile);
    Files.delete(certificateFile);
    Files.delete(directory.resolve("revocations.txt"));
    store.completeAuthority();

    assertThat(certificateFile).hasContent(certificate);
    assertThat(directory.resolve("revocations.txt")).exists();
  }
}
