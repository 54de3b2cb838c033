package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.BYTEA;
import static dev.dunlin.core.Type.INTEGER;
import static dev.dunlin.core.Type.TEXT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.ByteaCells;
import dev.dunlin.core.SqlException;
import dev.dunlin.expr.BinaryFormat;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.value.ByteaText;
import dev.dunlin.expr.value.Texts;
import java.util.HexFormat;
import java.util.List;

/** Functions of BYTEA. */
final class ByteaFunctions {
  private ByteaFunctions() {}

  static void addTo(FunctionTable table) {
    for (String name : List.of("length", "octet_length")) {
      table
          .define(name, BYTEA)
          .returns(INTEGER, row -> ByteaCells.length(row.text(0)))
          .neverFails();
    }
    table
        .define("||", BYTEA, BYTEA)
        .returns(
            BYTEA,
            row ->
                Texts.concatenate(row.text(0), row.text(1).substring(ByteaCells.PREFIX.length())));
    table
        .define("strpos", BYTEA, BYTEA)
        .returns(INTEGER, row -> Texts.position(characters(row, 0), characters(row, 1)))
        .neverFails();
    table
        .define("substr", BYTEA, INTEGER)
        .returns(BYTEA, row -> part(row, 1L << Integer.SIZE))
        .neverFails();
    table.define("substr", BYTEA, INTEGER, INTEGER).returns(BYTEA, row -> part(row, row.whole(2)));
    table
        .define("md5", BYTEA)
        .returns(TEXT, row -> HexFormat.of().formatHex(Texts.digest("MD5", bytes(row, 0))))
        .neverFails();
    for (int bits : List.of(224, 256, 384, 512)) {
      table
          .define("sha" + bits, BYTEA)
          .returns(BYTEA, row -> ByteaCells.of(Texts.digest("SHA-" + bits, bytes(row, 0))))
          .neverFails();
    }
    table
        .define("encode", BYTEA, TEXT)
        .returns(TEXT, row -> bounded(ByteaText.encode(bytes(row, 0), row.text(1))));
    table
        .define("decode", TEXT, TEXT)
        .returns(BYTEA, row -> bounded(ByteaCells.of(ByteaText.decode(row.text(0), row.text(1)))));
    table
        .define("convert_to", TEXT, TEXT)
        .returns(
            BYTEA,
            row -> {
              requireUtf8(row.text(1));
              return bounded(ByteaCells.of(row.text(0).getBytes(UTF_8)));
            });
    table
        .define("convert_from", BYTEA, TEXT)
        .returns(
            TEXT,
            row -> {
              requireUtf8(row.text(1));
              return BinaryFormat.parse(TEXT, bytes(row, 0));
            });
  }

  private static byte[] bytes(Arguments row, int index) {
    return ByteaCells.bytes(row.text(index));
  }

  /** One for each byte, so that the functions of text can do the work. */
  private static String characters(Arguments row, int index) {
    return new String(bytes(row, index), ISO_8859_1);
  }

  private static String part(Arguments row, long count) {
    return ByteaCells.of(
        Texts.substring(characters(row, 0), row.whole(1), count).getBytes(ISO_8859_1));
  }

  private static String bounded(String made) {
    Texts.checkMadeLength(made.length());
    return made;
  }

  private static void requireUtf8(String encoding) {
    if (!List.of("utf8", "utf-8", "unicode").contains(Texts.lower(encoding))) {
      throw SqlException.notSupported("a conversion with an encoding other than UTF8");
    }
  }
}
