package dev.dunlin.testkit;

import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generated SQL is one text for both systems. Where they differ, it has «Dunlin's¦PostgreSQL's».
 * What may fail is «expression¦its SQLSTATE or NULL¦a value of its type».
 */
public enum Dialect {
  DUNLIN,
  POSTGRES,
  /** PostgreSQL's, with NULL in place of each error. */
  ERRORS_AS_NULLS,
  /** PostgreSQL's, with some value in place of each error. */
  ERRORS_AS_VALUES;

  /** What a PostgreSQL database needs to run these texts. */
  public static final String SETUP =
      """
      CREATE FUNCTION failure(expression text, a anyelement, b anycompatible) RETURNS text
      LANGUAGE plpgsql IMMUTABLE AS $$
      BEGIN
        EXECUTE 'SELECT ' || expression USING a, b;
        RETURN NULL;
      EXCEPTION WHEN data_exception OR program_limit_exceeded THEN
        RETURN SQLSTATE;
      END $$;
      CREATE TABLE highest (key text PRIMARY KEY, revision int);
      CREATE FUNCTION wins(text, int) RETURNS boolean LANGUAGE sql AS $$
        INSERT INTO highest VALUES ($1, $2)
        ON CONFLICT (key) DO UPDATE SET revision = $2 WHERE highest.revision < $2 RETURNING true
      $$
      """;

  private static final Pattern INNERMOST = Pattern.compile("«([^«¦»]*)¦([^«¦»]*)(?:¦([^«¦»]*))?»");

  static String either(String dunlin, String postgres) {
    return "«" + dunlin + "¦" + postgres + "»";
  }

  static String fallible(String expression, String failure, String standIn) {
    return "«" + expression + "¦" + failure + "¦" + standIn + "»";
  }

  /** The text as this system takes it. */
  public String of(String sql) {
    Matcher choices = INNERMOST.matcher(sql);
    return choices.find()
        ? of(choices.replaceAll(choice -> Matcher.quoteReplacement(choose(choice))))
        : sql;
  }

  private String choose(MatchResult choice) {
    if (choice.group(3) == null) {
      return choice.group(this == DUNLIN ? 1 : 2);
    }
    return switch (this) {
      case DUNLIN, POSTGRES -> choice.group(1);
      case ERRORS_AS_NULLS, ERRORS_AS_VALUES ->
          "CASE WHEN %s IS NOT NULL THEN %s ELSE %s END"
              .formatted(
                  choice.group(2),
                  this == ERRORS_AS_NULLS ? "NULL" : choice.group(3),
                  choice.group(1));
    };
  }
}
