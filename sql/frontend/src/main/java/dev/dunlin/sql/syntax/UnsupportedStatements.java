package dev.dunlin.sql.syntax;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import org.antlr.v4.runtime.Token;

/** Knows, by their first words, PostgreSQL's statements that the grammar leaves out. */
public final class UnsupportedStatements {
  private static final Set<String> VERBS =
      words(
          """
          ANALYZE CALL CHECKPOINT CLUSTER DO IMPORT LISTEN LOAD MERGE
          NOTIFY REINDEX SECURITY VACUUM\
          """);

  /** The words that may stand between CREATE and the kind of object. */
  private static final Set<String> MODIFIERS =
      words(
          """
          OR REPLACE GLOBAL LOCAL TEMP TEMPORARY UNLOGGED UNIQUE RECURSIVE MATERIALIZED FOREIGN
          DATA DEFAULT CONSTRAINT EVENT ACCESS TEXT TRUSTED PROCEDURAL LARGE\
          """);

  private static final Set<String> OBJECTS =
      words(
          """
          AGGREGATE CAST COLLATION CONVERSION DATABASE DOMAIN EXTENSION FUNCTION GROUP INDEX
          LANGUAGE METHOD OBJECT OPERATOR OWNED POLICY PRIVILEGES PROCEDURE PUBLICATION ROLE ROUTINE
          RULE SCHEMA SEARCH SEQUENCE SERVER STATISTICS SYSTEM TABLE TABLESPACE
          TRANSFORM TRIGGER TYPE USER VIEW WRAPPER\
          """);

  private static final Set<String> PAIRS =
      Set.of("SET CONSTRAINTS", "PREPARE TRANSACTION", "COMMIT PREPARED", "ROLLBACK PREPARED");

  private static final Set<String> SUPPORTED =
      Set.of(
          "CREATE TABLE",
          "CREATE SCHEMA",
          "DROP SCHEMA",
          "ALTER TABLE",
          "ALTER VIEW",
          "ALTER MATERIALIZED VIEW",
          "CREATE VIEW",
          "CREATE OR REPLACE VIEW",
          "DROP VIEW",
          "CREATE MATERIALIZED VIEW",
          "CREATE OR REPLACE MATERIALIZED VIEW",
          "CREATE USER",
          "ALTER USER",
          "DROP USER",
          "CREATE ROLE",
          "ALTER ROLE",
          "ALTER DEFAULT PRIVILEGES",
          "DROP ROLE",
          "DROP TABLE",
          "CREATE INDEX",
          "CREATE UNIQUE INDEX",
          "ALTER INDEX",
          "DROP INDEX",
          "CREATE FUNCTION",
          "CREATE OR REPLACE FUNCTION",
          "DROP FUNCTION",
          "DROP MATERIALIZED VIEW");

  private UnsupportedStatements() {}

  /** The name of the statement, such as CREATE INDEX, if it is one of these. */
  public static Optional<String> name(List<Token> tokens) {
    String verb = word(tokens, 0);
    if (VERBS.contains(verb)) {
      return Optional.of(verb);
    }
    String pair = verb + " " + word(tokens, 1);
    if (PAIRS.contains(pair)) {
      return Optional.of(pair);
    }
    if (pair.equals("COMMENT ON")
        && !words("SCHEMA TABLE VIEW MATERIALIZED INDEX COLUMN").contains(word(tokens, 2))) {
      return Optional.of(pair + " " + word(tokens, 2));
    }
    if (word(tokens, 1).equals("SESSION") && word(tokens, 2).equals("AUTHORIZATION")) {
      return Optional.of(pair + " AUTHORIZATION");
    }
    if (!verb.equals("CREATE") && !verb.equals("DROP") && !verb.equals("ALTER")) {
      return Optional.empty();
    }
    StringJoiner name = new StringJoiner(" ").add(verb);
    int at = 1;
    while (MODIFIERS.contains(word(tokens, at))) {
      name.add(word(tokens, at++));
    }
    String whole = name.add(word(tokens, at)).toString();
    return OBJECTS.contains(word(tokens, at)) && !SUPPORTED.contains(whole)
        ? Optional.of(whole)
        : Optional.empty();
  }

  private static String word(List<Token> tokens, int at) {
    return at < tokens.size() ? Names.keyword(tokens.get(at)) : "";
  }

  private static Set<String> words(String text) {
    return Set.of(text.split("\\s+", -1));
  }
}
