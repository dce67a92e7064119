package io.tallystream.runtime.security;

import static io.tallystream.runtime.security.TestAuthority.FOREIGN;
import static io.tallystream.runtime.security.TestAuthority.OWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.Principal.Kind;
import java.security.GeneralSecurityException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevocationListTest {
  private static final Principal SITE = TestAuthority.getPrincipal(Kind.SITE);

  private final TlsContext context = new TlsContext(OWN.issueCredential(Kind.WORKER));

  @Test
  void revokesOnlyEarlierCredentialsOfThatPrincipal() throws GeneralSecurityException {
    context.updateRevocations(OWN.createRevocation(Kind.SITE));
    RevocationList list = context.getRevocations();

    assertThat(list.isRevoked(new Identity(SITE, 0))).isTrue();
    assertThat(list.isRevoked(new Identity(SITE, 1))).isFalse();
    assertThat(list.isRevoked(new Identity(new Principal(Kind.READER, SITE.name()), 0))).isFalse();
  }

  @Test
  void olderListCannotUndoRevocation() throws GeneralSecurityException {
    RevocationList older = OWN.authority().revokePrincipals(RevocationList.EMPTY, List.of());
    RevocationList newer = OWN.authority().revokePrincipals(older, List.of(SITE));

    assertThat(context.updateRevocations(newer.getText())).isTrue();
    assertThat(context.updateRevocations(older.getText())).isFalse();
    assertThat(context.getRevocations().isRevoked(new Identity(SITE, 1))).isTrue();
  }

  @Test
  void listFromOldCopyOfAuthorityCannotUndoRevocation() throws GeneralSecurityException {
    Principal reader = TestAuthority.getPrincipal(Kind.READER);
    RevocationList firstAttempt =
        OWN.authority().revokePrincipals(RevocationList.EMPTY, List.of(reader));
    context.updateRevocations(OWN.createRevocation(Kind.SITE));
    context.updateRevocations(
        OWN.authority().revokePrincipals(firstAttempt, List.of(reader)).getText());

    RevocationList stored =
        RevocationList.parseList(context.getRevocations().getText(), context.getCredential());
    assertThat(stored.isRevoked(new Identity(SITE, 0))).isTrue();
    assertThat(stored.isRevoked(new Identity(reader, 0))).isTrue();
  }

  @Test
  void refusesEditedForeignAndTruncatedLists() throws GeneralSecurityException {
    String valid = OWN.createRevocation(Kind.SITE);

    for (String text :
        List.of(
            "",
            valid.replace("SITE:17", "SITE:18"),
            valid.substring(0, valid.length() / 2),
            FOREIGN.createRevocation(Kind.SITE))) {
      assertThatThrownBy(() -> context.updateRevocations(text))
          .isInstanceOf(MalformedDataException.class);
    }
  }
}
