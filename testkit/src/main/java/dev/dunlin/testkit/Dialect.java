package dev.dunlin.testkit;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generated SQL is one text for both systems. Where they differ, it has «Dunlin's¦PostgreSQL's».
 */
public enum Dialect {
  DUNLIN,
  POSTGRES;

  private static final Pattern INNERMOST = Pattern.compile("«([^«¦»]*)¦([^«¦»]*)»");

  static String either(String dunlin, String postgres) {
    return "«" + dunlin + "¦" + postgres + "»";
  }

  /** The text as this system takes it. */
  public String of(String sql) {
    Matcher choices = INNERMOST.matcher(sql);
    return choices.find() ? of(choices.replaceAll(this == DUNLIN ? "$1" : "$2")) : sql;
  }
}
