package dev.dunlin.serve.copy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.wire.Utf8;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Arrays;

/** The encodings of COPY data. In each, a byte below 128 is always the ASCII character. */
public enum Encoding {
  UTF8("UTF-8"),
  LATIN1("ISO-8859-1"),
  LATIN2("ISO-8859-2"),
  LATIN9("ISO-8859-15"),
  WIN1250("windows-1250"),
  WIN1251("windows-1251"),
  WIN1252("windows-1252");

  private final Charset charset;

  Encoding(String javaName) {
    charset = Charset.forName(javaName);
  }

  /** By PostgreSQL's name or the usual one. */
  static Encoding named(String name) {
    if (Utf8.isNamedBy(name)) {
      return UTF8;
    }
    return Arrays.stream(values())
        .filter(it -> it.name().equalsIgnoreCase(name) || it.charset.name().equalsIgnoreCase(name))
        .findAny()
        .orElseThrow(() ->
            SqlException.notSupported("COPY in the encoding " + name)
                .withDetail("Use one of " + Arrays.toString(values()) + "."));
  }

  String decode(byte[] bytes, int from, int to) {
    if (this == UTF8) {
      return Utf8.decode(bytes, from, to);
    }
    try {
      return charset.newDecoder().decode(ByteBuffer.wrap(bytes, from, to - from)).toString();
    } catch (CharacterCodingException _) {
      throw untranslatable();
    }
  }

  byte[] encode(String text) {
    if (this != UTF8 && !charset.newEncoder().canEncode(text)) {
      throw untranslatable();
    }
    return text.getBytes(charset);
  }

  private SqlException untranslatable() {
    return new SqlException(
        SqlState.UNTRANSLATABLE_CHARACTER, "a character has no equivalent in the encoding " + this);
  }
}
