package dev.dunlin.store;

import dev.dunlin.core.TextDictionary;
import dev.dunlin.core.ObjectColumn;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Small codes for the object cells of one column. Each distinct object is held once, and only while
 * a record uses it. Code 0 is null.
 */
final class ObjectCodes {
  private static final int OBJECT_OVERHEAD_BYTES = 48;

  /** A column with more distinct objects has few repeats, and gains little from shared codes. */
  private static final int SHARED_CODES_MAX = 512;

  private final HashSlots codes = new HashSlots();
  private @Nullable Object[] objects = new Object[2];

  /** How many records use each code. For a free code, the next free code. */
  private int[] uses = new int[2];

  private @Nullable Shared known;
  private int codeCount = 1;
  private int firstFree;
  private long objectBytes;

  /** For its first codes, those of the same objects in a dictionary, or 0 if not known yet. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Shared(TextDictionary dictionary, char[] codes) {}

  @Nullable Object object(int code) {
    return objects[code];
  }

  /** The objects of some codes. They have shared codes if possible, which all readers prefer. */
  ObjectColumn column(long[] own, byte @Nullable [] marks) {
    TextDictionary shared = TextDictionary.current();
    char[] sharedCodes = codeCount > SHARED_CODES_MAX ? null : sharedCodes(own, shared);
    if (sharedCodes != null) {
      return new ObjectColumn(sharedCodes, shared, marks);
    }
    @Nullable Object[] values = new Object[own.length];
    for (int row = 0; row < own.length; row++) {
      values[row] = objects[(int) own[row]];
    }
    return new ObjectColumn(values, marks);
  }

  /** Null if some object has no shared code. */
  private char @Nullable [] sharedCodes(long[] own, TextDictionary shared) {
    Shared last = known;
    if (last == null || !last.dictionary().equals(shared) || last.codes().length < codeCount) {
      last = new Shared(shared, new char[objects.length]);
      known = last;
    }
    char[] textCodes = last.codes();
    char[] found = new char[own.length];
    for (int row = 0; row < own.length; row++) {
      int code = (int) own[row];
      if (textCodes[code] == TextDictionary.NO_VALUE) {
        int sharedCode = shared.codeOf(objects[code]);
        if (sharedCode == TextDictionary.ABSENT) {
          return null;
        }
        textCodes[code] = (char) sharedCode;
      }
      found[row] = textCodes[code];
    }
    return found;
  }

  /** The object's code, which the caller must {@link #release} later. */
  int acquire(@Nullable Object object) {
    if (object == null) {
      return 0;
    }
    int hash = hash(object);
    for (int code = codes.first(hash); code != RowStore.NONE; code = codes.next(hash, code)) {
      if (object.equals(objects[code])) {
        uses[code]++;
        return code;
      }
    }
    return add(object, hash);
  }

  void release(int code) {
    if (code == 0 || --uses[code] > 0) {
      return;
    }
    Object object = requireNonNull(objects[code]);
    codes.remove(hash(object), code);
    objectBytes -= bytesOf(object);
    objects[code] = null;
    if (known != null && code < known.codes().length) {
      known.codes()[code] = TextDictionary.NO_VALUE;
    }
    uses[code] = firstFree;
    firstFree = code;
    if (codes.size() == 0) {
      objects = new Object[2];
      uses = new int[2];
      codeCount = 1;
      firstFree = 0;
    }
  }

  long bytes() {
    return codes.bytes()
        + 2L * Integer.BYTES * Math.min(uses.length, 2L * codes.size())
        + objectBytes;
  }

  private int add(Object object, int hash) {
    int code = firstFree;
    if (code != 0) {
      firstFree = uses[code];
    } else {
      code = codeCount++;
      if (code == objects.length) {
        objects = Arrays.copyOf(objects, code * 2);
        uses = Arrays.copyOf(uses, code * 2);
      }
    }
    objects[code] = object;
    uses[code] = 1;
    codes.add(hash, code);
    objectBytes += bytesOf(object);
    return code;
  }

  private static int hash(Object object) {
    return (int) ((object.hashCode() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
  }

  private static long bytesOf(Object object) {
    return OBJECT_OVERHEAD_BYTES + (object instanceof String text ? text.length() : 0L);
  }
}
