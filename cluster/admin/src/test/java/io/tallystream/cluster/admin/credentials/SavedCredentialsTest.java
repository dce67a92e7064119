package io.tallystream.cluster.admin.credentials;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.cluster.config.CredentialStore;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.security.CertificateAuthority;
import io.tallystream.runtime.security.Credential;
import io.tallystream.runtime.security.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses an earlier copy of the credentials directory, as a restore does. */
class SavedCredentialsTest {
  private static final Principal SITE = new Principal(Principal.Kind.SITE, "17");
  private static final Principal WORKER = new Principal(Principal.Kind.WORKER, "worker-0");

  @TempDir Path directory;
  private ClusterConfig config;
  private CredentialStore store;

  @BeforeEach
  void createCredentials() throws IOException {
    config = new ClusterTemplate().setTls(true).createConfig(directory.resolve("cluster.conf"));
    SecureClusterSetup.createMissingCredentials(config);
    store = config.getCredentialStore();
  }

  @Test
  void revokesCredentialThatWasIssuedUnderLaterList() throws Exception {
    CredentialStore saved = saveCopy("saved");
    store.revokePrincipals(List.of(new Principal(Principal.Kind.SITE, "1")));
    store.issueCredentials(List.of(SITE), config.spec(), CredentialStore.DEFAULT_VALIDITY);

    assertThat(saved.revokePrincipals(List.of(SITE)).isRevoked(readIdentity(SITE))).isTrue();
  }

  @Test
  void copyHasFilesOfClientsButNotOfNodes() throws IOException {
    store.issueCredentials(List.of(SITE), config.spec(), CredentialStore.DEFAULT_VALIDITY);

    CredentialStore saved = saveCopy("saved");

    assertThat(saved.hasFile(SITE)).isTrue();
    assertThat(saved.hasFile(WORKER)).isFalse();
  }

  @Test
  void copyFromDuringRotationDoesNotTrustRetiredAuthority() throws Exception {
    Credential previous = store.readAuthority().credential();
    Credential next = CertificateAuthority.createAuthority("next").credential();
    store.writeAuthority(previous.withAuthorities(next.listAuthorities()));
    CredentialStore afterStart = saveCopy("after-start");
    store.writeAuthority(next.withAuthorities(previous.listAuthorities()));
    CredentialStore afterSwitch = saveCopy("after-switch");
    String listText = store.extendList(List.of(), previous.listAuthorities()).getText();
    afterStart.adoptRevocations(listText);
    afterSwitch.adoptRevocations(listText);

    afterSwitch.removeRetiredAuthorities();

    assertThat(afterSwitch.readAuthority().credential().listAuthorities())
        .containsExactly(next.certificate());
    assertThatThrownBy(afterStart::removeRetiredAuthorities).hasMessageContaining("has retired");
  }

  @Test
  void laterNodeWithNameOfRemovedOneGetsValidCredentialOnce() throws Exception {
    store.recordRemoval(WORKER);
    store.revokePrincipals(List.of(WORKER));
    for (boolean expectedRevoked : List.of(false, true)) {
      SecureClusterSetup.createMissingCredentials(config);

      assertThat(
              store
                  .readRevocations(store.readAuthority().credential())
                  .isRevoked(readIdentity(WORKER)))
          .isEqualTo(expectedRevoked);
      store.revokePrincipals(List.of(WORKER));
    }
  }

  private Identity readIdentity(Principal holder) throws Exception {
    return Identity.parseCertificate(store.readCredential(holder).certificate());
  }

  private CredentialStore saveCopy(String name) throws IOException {
    CredentialStore copy = new CredentialStore(directory.resolve(name));
    store.copyAuthority(copy);
    return copy;
  }
}
