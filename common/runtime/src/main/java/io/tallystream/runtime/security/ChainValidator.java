package io.tallystream.runtime.security;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Date;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** Runs the JDK's validation of a peer's chain at the time of a {@link CertificateClock}. */
final class ChainValidator extends X509ExtendedTrustManager {
  private final Credential credential;
  private final CertificateClock clock;
  private final X509ExtendedTrustManager systemTimeManager;

  ChainValidator(Credential credential, CertificateClock clock)
      throws GeneralSecurityException, IOException {
    this.credential = credential;
    this.clock = clock;
    systemTimeManager = getManager(credential.createTrustManagerFactory());
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    selectManager(chain).checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    selectManager(chain).checkClientTrusted(chain, authType, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    selectManager(chain).checkClientTrusted(chain, authType, engine);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    selectManager(chain).checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    selectManager(chain).checkServerTrusted(chain, authType, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    selectManager(chain).checkServerTrusted(chain, authType, engine);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return systemTimeManager.getAcceptedIssuers();
  }

  private X509ExtendedTrustManager selectManager(X509Certificate[] chain)
      throws CertificateException {
    if (CertificateClock.isValidAt(chain[0], System.currentTimeMillis())) {
      return systemTimeManager;
    }
    Date validationTime = clock.selectValidationTime(chain[0], credential.certificate());
    try {
      PKIXBuilderParameters parameters =
          new PKIXBuilderParameters(
              credential.listAuthorities().stream()
                  .map(authority -> new TrustAnchor(authority, null))
                  .collect(Collectors.toSet()),
              null);
      parameters.setRevocationEnabled(false); // TlsContext checks the cluster's own list.
      parameters.setDate(validationTime);
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return getManager(factory);
    } catch (GeneralSecurityException failure) {
      throw new CertificateException("cannot validate a chain at time=" + validationTime, failure);
    }
  }

  private static X509ExtendedTrustManager getManager(TrustManagerFactory factory) {
    return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
  }
}
