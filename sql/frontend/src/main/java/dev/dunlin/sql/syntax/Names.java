package dev.dunlin.sql.syntax;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.FunctionNameContext;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** Reads identifiers as PostgreSQL does: folded to lower case unless they are quoted. */
public final class Names {
  public static final String CATALOG_SCHEMA = "pg_catalog";

  public static final List<String> RESERVED = StatementParser.reservedWords();

  /** The other words that PostgreSQL quotes, since it reserves them in some places. */
  private static final Set<String> RESERVED_IN_POSTGRES =
      Set.of(
          """
          analyse analyze asymmetric authorization bigint binary bit boolean char character coalesce
          collation concurrently dec decimal extract float freeze grant greatest grouping inout int
          integer interval least national nchar none normalize nullif numeric out overlay placing
          position precision real row setof smallint substring time timestamp treat trim varchar
          variadic verbose xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces
          xmlparse xmlpi xmlroot xmlserialize xmltable\
          """
              .split("\\s+", -1));

  private Names() {}

  /** The name of a node that is one word. */
  public static String of(ParserRuleContext word) {
    return of(word.getStart());
  }

  public static String of(Token word) {
    String text = word.getText();
    String name =
        word.getType() == SqlLexer.QUOTED_IDENTIFIER
            ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
            : foldAscii(text);
    // PostgreSQL cuts a long name short, after which two names may be one.
    if (name.length() > Limits.NAME_BYTES_MAX / 3
        && name.getBytes(StandardCharsets.UTF_8).length > Limits.NAME_BYTES_MAX) {
      throw Errors.at(
          word,
          Errors.NAME_TOO_LONG,
          "a name can have at most " + Limits.NAME_BYTES_MAX + " bytes");
    }
    return name;
  }

  /** The parts of a name with dots. */
  public static List<String> parts(NameContext name) {
    List<String> parts = new ArrayList<>(3);
    parts.add(of(name.identifier()));
    name.label().forEach(label -> parts.add(of(label)));
    return parts;
  }

  public static String dotted(NameContext name) {
    return String.join(".", parts(name));
  }

  /** The name of a source, sink or subscription. All are in the schema {@code public}. */
  public static String inPublicSchema(NameContext name) {
    List<String> parts = relation(name);
    if (parts.size() == 2 && !parts.getFirst().equals(Schemas.PUBLIC)) {
      throw Errors.unsupported(name, "a schema other than public in this name");
    }
    return parts.getLast();
  }

  /**
   * A relation's name, after its schema if it has one. The cluster answers to any database's name.
   */
  public static List<String> relation(NameContext name) {
    List<String> parts = parts(name);
    if (parts.size() > 3) {
      throw Errors.syntax(name, "improper qualified name (too many dotted names): " + dotted(name));
    }
    return parts.size() == 3 ? parts.subList(1, 3) : parts;
  }

  /** The name of a function, without the schema that all are in. */
  public static String function(FunctionNameContext name) {
    if (name.label() == null) {
      return of(name);
    }
    String schema = of(name.identifier());
    return (schema.equals(CATALOG_SCHEMA) ? "" : schema + ".") + of(name.label());
  }

  /** A word as messages show keywords. */
  public static String keyword(Token word) {
    return word.getText().toUpperCase(Locale.ROOT);
  }

  /** A node of a few words, in lower case with one space between them. */
  public static String words(ParserRuleContext node) {
    StringJoiner words = new StringJoiner(" ");
    node.children.forEach(child -> words.add(foldAscii(child.getText())));
    return words.toString();
  }

  private static String foldAscii(String text) {
    char[] letters = text.toCharArray();
    for (int i = 0; i < letters.length; i++) {
      if (letters[i] >= 'A' && letters[i] <= 'Z') {
        letters[i] = Character.toLowerCase(letters[i]);
      }
    }
    return new String(letters);
  }

  /** A name as SQL must have it. */
  public static String quoteIfNeeded(String name) {
    return name.matches("[a-z_][a-z0-9_]*")
            && !RESERVED.contains(name)
            && !RESERVED_IN_POSTGRES.contains(name)
        ? name
        : Errors.quote(name.replace("\"", "\"\""));
  }

  /** The parts of a name with dots that is given as text. */
  public static List<String> split(String text) {
    List<Token> tokens = Tokens.of(text);
    if (tokens.size() % 2 != 0) {
      throw new SqlException("42602", "invalid name syntax");
    }
    return IntStream.range(0, tokens.size() / 2)
        .mapToObj(part -> of(tokens.get(2 * part)))
        .toList();
  }

  /** A relation's name as SQL has it, with its schema. */
  public static String qualified(String fullName, Schemas schemas) {
    return quoteIfNeeded(schemas.schemaOf(fullName))
        + "."
        + quoteIfNeeded(schemas.bareName(fullName));
  }
}
