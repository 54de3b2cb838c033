package dev.dunlin.rows.transaction;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.WireWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * A hash of a request as its client sent it. The rows that are made from it will not do, since they
 * depend on the time and on the table's columns, which may differ when it is repeated.
 */
public final class Fingerprint {
  public static final int BYTES = 16;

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

  public Fingerprint add(byte[] bytes) {
    digest.update(bytes);
    return this;
  }

  /** The hash of all that has been added so far. */
  public Bytes finish() {
    return new Bytes(Arrays.copyOf(copy().digest.digest(), BYTES));
  }

  /** One that goes its own way from here. */
  public Fingerprint copy() {
    try {
      return new Fingerprint((MessageDigest) digest.clone());
    } catch (CloneNotSupportedException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
