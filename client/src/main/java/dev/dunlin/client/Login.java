package dev.dunlin.client;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Who a client is, and which cluster it trusts. It never shows its password. */
public final class Login {
  /** The user whose password is part of a cluster's credentials. */
  public static final String ADMIN = "admin";

  /** In a folder of credentials: the certificates that clients trust. */
  public static final String ROOT_FILE = "ca.crt";

  /** In a folder of credentials: the password of {@link #ADMIN}, as a PostgreSQL password file. */
  public static final String PASSWORD_FILE = "admin.pgpass";

  /** A system property that overrides the environment: a folder of credentials, or "" for none. */
  public static final String FOLDER_PROPERTY = "dunlin.credentials";

  private final String user;
  private final String password;
  private final Path rootFile;
  private final SSLContext tls;

  /** {@code rootFile} is the cluster's {@value #ROOT_FILE}. */
  public Login(String user, String password, Path rootFile) {
    if (password.isEmpty()) {
      throw refusal("the password of " + user + " is empty");
    }
    this.user = user;
    this.password = password;
    this.rootFile = rootFile;
    tls = trusting(readRoots(rootFile));
  }

  /** The administrator, from a folder that {@code dunlin init} made. */
  public static Login admin(Path folder) {
    Path file = folder.resolve(PASSWORD_FILE);
    return new Login(
        ADMIN,
        PasswordFile.find(file, List.of("localhost:0"), ADMIN)
            .orElseThrow(() -> refusal("found no password of " + ADMIN + " in " + file)),
        folder.resolve(ROOT_FILE));
  }

  /** The login that this process's environment names for any of these nodes, if it names one. */
  public static Optional<Login> find(List<String> addresses) {
    return find(addresses, environment());
  }

  /** The user that the environment names, for a cluster that asks for no password. */
  static Optional<String> namedUser() {
    return Optional.ofNullable(environment().get("PGUSER")).filter(name -> !name.isEmpty());
  }

  private static Map<String, String> environment() {
    String folder = System.getProperty(FOLDER_PROPERTY);
    return folder == null ? System.getenv() : Map.of("DUNLIN_CREDENTIALS", folder);
  }

  static Optional<Login> find(List<String> addresses, Map<String, String> environment) {
    Function<String, Optional<String>> variable =
        name -> Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
    Optional<Path> folder = variable.apply("DUNLIN_CREDENTIALS").map(Path::of);
    if (folder.isPresent() && variable.apply("PGUSER").orElse(ADMIN).equals(ADMIN)) {
      return folder.map(Login::admin);
    }
    Optional<Path> root =
        folder
            .map(path -> path.resolve(ROOT_FILE))
            .or(() -> variable.apply("PGSSLROOTCERT").map(Path::of));
    if (root.isEmpty()) {
      return Optional.empty();
    }
    String user = variable.apply("PGUSER").orElse(System.getProperty("user.name"));
    Path file =
        variable
            .apply("PGPASSFILE")
            .map(Path::of)
            .orElse(Path.of(System.getProperty("user.home"), ".pgpass"));
    String password =
        variable
            .apply("PGPASSWORD")
            .or(() -> PasswordFile.find(file, addresses, user))
            .orElseThrow(() ->
                refusal(
                    "found no password of %s: set PGPASSWORD, or add a line to %s. For a cluster without credentials, unset %s"
                        .formatted(
                            user,
                            file,
                            folder.isPresent() ? "DUNLIN_CREDENTIALS" : "PGSSLROOTCERT")));
    return Optional.of(new Login(user, password, root.get()));
  }

  /** What PostgreSQL's JDBC driver needs in order to log in as {@link #find} says. */
  public static Properties jdbcProperties(List<String> addresses) {
    Properties properties = new Properties();
    properties.setProperty("user", namedUser().orElse(ADMIN));
    properties.setProperty("sslmode", "disable");
    find(addresses).ifPresent(login -> properties.putAll(login.jdbcProperties()));
    return properties;
  }

  /** Every node can sign for any host, so the check of a host's name would add nothing. */
  public Properties jdbcProperties() {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    properties.setProperty("sslmode", "verify-ca");
    properties.setProperty("sslrootcert", rootFile.toString());
    properties.setProperty("channelBinding", "require");
    return properties;
  }

  /** The certificates in a PEM file. There is at least one. */
  public static List<X509Certificate> readRoots(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      List<X509Certificate> roots =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (roots.isEmpty()) {
        throw refusal(file + " holds no certificate");
      }
      return roots;
    } catch (IOException | CertificateException e) {
      throw refusal("cannot read the certificates in " + file + ": " + e);
    }
  }

  public String user() {
    return user;
  }

  char[] password() {
    return password.toCharArray();
  }

  SSLContext tls() {
    return tls;
  }

  static SqlException refusal(String why) {
    return new SqlException(SqlState.LOGIN_REFUSED, why);
  }

  private static SSLContext trusting(List<X509Certificate> roots) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate root : roots) {
        store.setCertificateEntry("root-" + store.size(), root);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("this JDK has no TLS 1.3", e);
    }
  }

  @Override
  public String toString() {
    return user + ", trusting " + rootFile;
  }
}
