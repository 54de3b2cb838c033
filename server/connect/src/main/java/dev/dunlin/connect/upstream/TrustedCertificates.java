package dev.dunlin.connect.upstream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.postgresql.ssl.WrappedFactory;

/** TLS that trusts the authorities of a PEM text. pgjdbc makes one by its class's name. */
public final class TrustedCertificates extends WrappedFactory {
  public TrustedCertificates(String pem) throws GeneralSecurityException, IOException {
    factory = context(pem).getSocketFactory();
  }

  /** With an empty text, it trusts the JDK's list. */
  public static SSLContext context(String pem) throws GeneralSecurityException, IOException {
    if (pem.isEmpty()) {
      return SSLContext.getDefault();
    }
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    for (Certificate authority :
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))) {
      authorities.setCertificateEntry("authority " + authorities.size(), authority);
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
