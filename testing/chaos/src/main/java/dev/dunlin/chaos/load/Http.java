package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.client.Login;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Requests to the nodes over HTTP, with the login that the other clients have. */
final class Http implements AutoCloseable {
  private final List<String> addresses;
  private final Optional<Properties> login;
  private final HttpClient client;

  Http(List<String> addresses) {
    this.addresses = addresses;
    login = Login.find(addresses).map(Login::jdbcProperties);
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(2));
    login.ifPresent(
        found -> builder.sslContext(trusting(Path.of(found.getProperty("sslrootcert")))));
    client = builder.build();
  }

  HttpRequest.Builder request(int node, String path) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(
                    (login.isPresent() ? "https://" : "http://") + addresses.get(node) + path))
            .timeout(Duration.ofSeconds(Session.SILENCE_SECONDS_MAX));
    login.ifPresent(found -> {
      String secret = found.getProperty("user") + ":" + found.getProperty("password");
      request.header(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(secret.getBytes(StandardCharsets.UTF_8)));
    });
    return request;
  }

  <T> HttpResponse<T> send(HttpRequest.Builder request, HttpResponse.BodyHandler<T> body)
      throws IOException, InterruptedException {
    return client.send(request.build(), body);
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private static SSLContext trusting(Path rootFile) {
    try {
      KeyStore roots = KeyStore.getInstance("PKCS12");
      roots.load(null, null);
      for (X509Certificate root : Login.readRoots(rootFile)) {
        roots.setCertificateEntry(root.getSerialNumber().toString(), root);
      }
      TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
      managers.init(roots);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, managers.getTrustManagers(), null);
      return tls;
    } catch (GeneralSecurityException | IOException e) {
      throw new BenchException("cannot trust " + rootFile, e);
    }
  }
}
