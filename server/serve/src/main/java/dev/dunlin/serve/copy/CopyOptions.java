package dev.dunlin.serve.copy;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.sql.Statement.CopyOption;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The checked options of one COPY. Each set of columns holds their places in the data.
 *
 * @param nullText what stands for NULL, unless it is quoted
 */
public record CopyOptions(
    Format format,
    Encoding encoding,
    Notation notation,
    Header header,
    byte delimiter,
    String nullText,
    byte quote,
    byte escape,
    BitSet forceQuote,
    BitSet forceNotNull,
    BitSet forceNull) {
  private static final List<String> NAMES =
      List.of(
          "format",
          "freeze",
          "date_order",
          "decimal",
          "encoding",
          "header",
          "delimiter",
          "null",
          "quote",
          "escape",
          "force_quote",
          "force_not_null",
          "force_null");

  /** The three layouts of the data. */
  public enum Format {
    TEXT,
    CSV,
    BINARY
  }

  /** Whether the first line names the columns. With MATCH, the names are checked. */
  public enum Header {
    NONE,
    PRESENT,
    MATCH
  }

  /** {@code columns} are those of the data, which the client sends if {@code incoming}. */
  public static CopyOptions of(List<CopyOption> options, List<Field> columns, boolean incoming) {
    Map<String, List<String>> given = new LinkedHashMap<>();
    for (CopyOption option : options) {
      if (given.put(option.name(), option.values()) != null) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
      }
    }
    Format format = format(value(given, "format", "text"));
    given.keySet().forEach(name -> checkApplies(name, format, incoming));
    Encoding encoding = Encoding.named(value(given, "encoding", "UTF8"));
    if (format == Format.BINARY && encoding != Encoding.UTF8) {
      throw SqlException.notSupported("binary COPY in an encoding other than UTF8");
    }
    boolean csv = format == Format.CSV;
    String quote = value(given, "quote", "\"");
    CopyOptions checked =
        new CopyOptions(
            format,
            encoding,
            Notation.of(value(given, "date_order", "ymd"), value(given, "decimal", ".")),
            header(given.getOrDefault("header", List.of("false")), incoming),
            character("delimiter", value(given, "delimiter", csv ? "," : "\t")),
            value(given, "null", csv ? "" : "\\N"),
            character("quote", quote),
            character("escape", value(given, "escape", quote)),
            places(given, "force_quote", columns),
            places(given, "force_not_null", columns),
            places(given, "force_null", columns));
    checked.checkUnambiguous();
    return checked;
  }

  private static void checkApplies(String name, Format format, boolean incoming) {
    if (!NAMES.contains(name)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
    }
    boolean applies =
        switch (name) {
          case "header", "delimiter", "null" -> format != Format.BINARY;
          case "date_order", "decimal" -> format != Format.BINARY && incoming;
          case "quote", "escape" -> format == Format.CSV;
          case "force_quote" -> format == Format.CSV && !incoming;
          case "force_not_null", "force_null" -> format == Format.CSV && incoming;
          default -> true;
        };
    if (!applies) {
      throw SqlException.notSupported(
          "the option %s for COPY %s in %s format"
              .formatted(name.toUpperCase(Locale.ROOT), incoming ? "FROM" : "TO", format));
    }
  }

  private void checkUnambiguous() {
    if (nullText.contains("\n") || nullText.contains("\r")) {
      throw invalid("COPY null representation cannot use newline or carriage return");
    }
    if (format == Format.TEXT && Character.toString(delimiter).matches("[\\\\.a-z0-9]")) {
      throw invalid("COPY delimiter cannot be \"" + (char) delimiter + "\"");
    }
    if (format == Format.CSV && delimiter == quote) {
      throw invalid("COPY delimiter and quote must be different");
    }
    if (nullText.indexOf(delimiter) >= 0
        || (format == Format.CSV && nullText.indexOf(quote) >= 0)) {
      throw invalid("COPY delimiter and quote must not appear in the NULL specification");
    }
  }

  private static String value(Map<String, List<String>> given, String name, String otherwise) {
    List<String> values = given.getOrDefault(name, List.of(otherwise));
    if (values.size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires a parameter");
    }
    return values.getFirst();
  }

  private static Format format(String name) {
    return Arrays.stream(Format.values())
        .filter(format -> format.name().equalsIgnoreCase(name))
        .findAny()
        .orElseThrow(() -> invalid("COPY format \"" + name + "\" not recognized"));
  }

  private static Header header(List<String> values, boolean incoming) {
    return switch (String.join(",", values).toLowerCase(Locale.ROOT)) {
      case "", "true", "on", "1" -> Header.PRESENT;
      case "false", "off", "0" -> Header.NONE;
      case "match" -> {
        if (!incoming) {
          throw SqlException.notSupported("HEADER MATCH in COPY TO");
        }
        yield Header.MATCH;
      }
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "header requires a Boolean value or \"match\"");
    };
  }

  private static byte character(String name, String value) {
    if (value.getBytes(StandardCharsets.UTF_8).length != 1) {
      throw new SqlException(
          SqlState.NOT_SUPPORTED, "COPY " + name + " must be a single one-byte character");
    }
    if (value.equals("\n") || value.equals("\r")) {
      throw invalid("COPY " + name + " cannot be newline or carriage return");
    }
    return (byte) value.charAt(0);
  }

  private static BitSet places(Map<String, List<String>> given, String name, List<Field> columns) {
    List<String> names = columns.stream().map(Field::name).toList();
    BitSet places = new BitSet();
    for (String column : given.getOrDefault(name, List.of())) {
      if (column.equals("*")) {
        places.set(0, names.size());
      } else if (names.contains(column)) {
        places.set(names.indexOf(column));
      } else {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "%s column \"%s\" not referenced by COPY"
                .formatted(name.toUpperCase(Locale.ROOT), column));
      }
    }
    return places;
  }

  private static SqlException invalid(String what) {
    return new SqlException(SqlState.INVALID_PARAMETER, what);
  }
}
