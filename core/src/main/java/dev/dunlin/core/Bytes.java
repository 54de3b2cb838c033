package dev.dunlin.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable byte string that can be a cell. The engine's own notices travel as these. */
public final class Bytes {
  private final byte[] array;

  /** Or 0 until it is known. Each step of a scan asks again for those of a store's recent rows. */
  private int hash;

  public Bytes(byte[] array) {
    this.array = array;
  }

  public byte[] array() {
    return array;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes bytes && Arrays.equals(array, bytes.array);
  }

  @Override
  public int hashCode() {
    // As in a String, a race only repeats the work.
    int known = hash;
    if (known == 0) {
      known = Arrays.hashCode(array);
      hash = known;
    }
    return known;
  }
}
