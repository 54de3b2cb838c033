package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.WireWriter;
import dev.dunlin.serve.copy.CopyInput;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * A hash of a request as its client sent it. The rows that are made from it will not do, since they
 * depend on the time and on the table's columns, which may differ when it is repeated.
 */
public final class Fingerprint {
  static final int BYTES = 16;

  private final MessageDigest digest;

  public Fingerprint() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private Fingerprint(MessageDigest digest) {
    this.digest = digest;
  }

  public Fingerprint add(String text) {
    return add(new WireWriter(64).writeString(text).toBytes());
  }

  Fingerprint add(byte[] bytes) {
    digest.update(bytes);
    return this;
  }

  /** The same data, which is added as it is read. How it is cut into pieces does not matter. */
  public CopyInput.Source over(CopyInput.Source data) {
    return () -> {
      byte[] piece = data.next();
      if (piece != null) {
        digest.update(piece);
      }
      return piece;
    };
  }

  /** The hash of all that has been added so far. */
  Bytes finish() {
    return new Bytes(Arrays.copyOf(copy().digest.digest(), BYTES));
  }

  /** One that goes its own way from here. */
  Fingerprint copy() {
    try {
      return new Fingerprint((MessageDigest) digest.clone());
    } catch (CloneNotSupportedException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
