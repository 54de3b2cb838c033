package dev.dunlin.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.client.Login;
import dev.dunlin.client.SecretFiles;
import dev.dunlin.serve.login.Verifier;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * A cluster's credentials, as the files of one folder. Whoever has {@value #KEY_FILE} can be a
 * node. Each change replaces one file at a time, in an order after which a node can start.
 */
public final class Credentials {
  static final String KEY_FILE = "ca.key";
  static final String NEXT_KEY_FILE = "next.key";
  static final String VERIFIER_FILE = "admin.scram";

  private static final int PASSWORD_BYTES = 24;
  private static final int FILE_BYTES_MAX = 1 << 16;

  /** The steps of replacing the authority. Nodes that are one step apart accept each other. */
  public enum Rotation {
    /** The next authority is trusted, and the old one still signs. */
    TRUSTED,
    /** The next authority signs, and the old one is still trusted. */
    SWITCHED,
    /** The old authority is gone. */
    FINISHED
  }

  private final Path folder;

  public Credentials(Path folder) {
    this.folder = folder;
  }

  /** Makes new credentials in a folder that is empty or missing. */
  public void create(Instant now, Duration validity) throws IOException {
    DurableFiles.createDirectories(folder);
    try (Stream<Path> files = Files.list(folder)) {
      if (files.findAny().isPresent()) {
        throw new NodeException(folder + " is not empty: credentials need a folder of their own");
      }
    }
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    writeRoots(List.of(newAuthority(KEY_FILE, now, validity)));
    newPassword();
  }

  /** Gives the administrator a new random password. */
  public void newPassword() throws IOException {
    byte[] random = new byte[PASSWORD_BYTES];
    new SecureRandom().nextBytes(random);
    String password = Base64.getUrlEncoder().encodeToString(random);
    write(Login.PASSWORD_FILE, "*:*:*:" + Login.ADMIN + ":" + password + "\n");
    write(VERIFIER_FILE, Verifier.of(password).text() + "\n");
  }

  /** Takes the next step, and says which it was. */
  public Rotation rotate(Instant now, Duration validity) throws IOException {
    X509Certificate present = authority().certificate();
    if (roots().size() == 1) {
      writeRoots(List.of(present, newAuthority(NEXT_KEY_FILE, now, validity)));
      return Rotation.TRUSTED;
    }
    if (roots().getFirst().equals(present)) {
      authority(NEXT_KEY_FILE);
      write(KEY_FILE, read(NEXT_KEY_FILE));
      Files.delete(folder.resolve(NEXT_KEY_FILE));
      return Rotation.SWITCHED;
    }
    writeRoots(List.of(present));
    return Rotation.FINISHED;
  }

  /** When the authority that signs expires. */
  public Instant end() throws IOException {
    return authority().end();
  }

  Verifier admin() throws IOException {
    return Verifier.parse(read(VERIFIER_FILE).strip()).orElseThrow(() -> damaged(VERIFIER_FILE));
  }

  List<X509Certificate> roots() {
    return Login.readRoots(existing(Login.ROOT_FILE));
  }

  Authority authority() throws IOException {
    return authority(KEY_FILE);
  }

  private Authority authority(String keyFile) throws IOException {
    PemReader reader = new PemReader(new StringReader(read(keyFile)));
    try (reader) {
      PemObject pem = reader.readPemObject();
      if (pem == null) {
        throw damaged(keyFile);
      }
      PrivateKey key =
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(pem.getContent()));
      for (X509Certificate root : roots()) {
        Authority authority = new Authority(root, key);
        if (authority.isPair()) {
          return authority;
        }
      }
    } catch (GeneralSecurityException | IOException | IllegalStateException _) {
      throw damaged(keyFile);
    }
    throw new NodeException(
        "%s and %s in %s are of different clusters: copy both again"
            .formatted(keyFile, Login.ROOT_FILE, folder));
  }

  private X509Certificate newAuthority(String keyFile, Instant now, Duration validity)
      throws IOException {
    try {
      Authority authority = Authority.create(now, validity);
      write(keyFile, pem("PRIVATE KEY", authority.key().getEncoded()));
      return authority.certificate();
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  private void writeRoots(List<X509Certificate> roots) throws IOException {
    StringBuilder text = new StringBuilder();
    try {
      for (X509Certificate root : roots) {
        text.append(pem("CERTIFICATE", root.getEncoded()));
      }
    } catch (CertificateException e) {
      throw new IOException(e);
    }
    write(Login.ROOT_FILE, text.toString());
  }

  private static String pem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }

  private void write(String name, String text) throws IOException {
    DurableFiles.replace(
        folder.resolve(name),
        text.getBytes(UTF_8),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  private String read(String name) throws IOException {
    Path file = existing(name);
    SecretFiles.checkPrivate(file);
    try (InputStream in = Files.newInputStream(file)) {
      return new String(in.readNBytes(FILE_BYTES_MAX), UTF_8).replaceFirst("^\uFEFF", "");
    }
  }

  private Path existing(String name) {
    Path file = folder.resolve(name);
    if (!Files.isReadable(file)) {
      throw new NodeException(
          "cannot read " + file + ": `dunlin init` makes it, and the node's user must own it");
    }
    return file;
  }

  private NodeException damaged(String name) {
    return new NodeException(
        folder.resolve(name) + " is not as `dunlin init` wrote it: copy it again, unchanged");
  }
}
