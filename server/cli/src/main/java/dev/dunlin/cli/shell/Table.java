package dev.dunlin.cli.shell;

import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jline.utils.AttributedString;

/** A result, laid out as psql does. A cell may have several lines. */
record Table(List<Heading> headings, List<List<String>> rows) {
  record Heading(String name, boolean isNumber) {}

  private enum Align {
    LEFT,
    CENTRE,
    RIGHT
  }

  void print(PrintWriter out) {
    List<String> names = headings.stream().map(Heading::name).toList();
    int[] widths = new int[headings.size()];
    widen(widths, names);
    rows.forEach(row -> widen(widths, row));
    printRow(out, widths, names, _ -> Align.CENTRE);
    out.println(
        Arrays.stream(widths)
            .mapToObj(width -> "-".repeat(width + 2))
            .collect(Collectors.joining("+")));
    for (List<String> row : rows) {
      printRow(out, widths, row, c -> headings.get(c).isNumber() ? Align.RIGHT : Align.LEFT);
    }
    out.printf("(%d row%s)%n%n", rows.size(), rows.size() == 1 ? "" : "s");
  }

  /** The columns that a terminal gives to some text. */
  static int width(String text) {
    return text.chars().allMatch(c -> c < 0x80)
        ? text.length()
        : new AttributedString(text).columnLength();
  }

  private static void widen(int[] widths, List<String> cells) {
    for (int c = 0; c < widths.length; c++) {
      for (String line : lines(cells.get(c))) {
        widths[c] = Math.max(widths[c], width(line));
      }
    }
  }

  private static void printRow(
      PrintWriter out, int[] widths, List<String> cells, IntFunction<Align> align) {
    List<List<String>> split = cells.stream().map(Table::lines).toList();
    int height = split.stream().mapToInt(List::size).max().orElse(0);
    for (int level = 0; level < height; level++) {
      StringJoiner printed = new StringJoiner("|");
      for (int c = 0; c < widths.length; c++) {
        List<String> lines = split.get(c);
        String line = level < lines.size() ? lines.get(level) : "";
        int room = widths[c] - width(line);
        int before =
            switch (align.apply(c)) {
              case LEFT -> 0;
              case CENTRE -> room / 2;
              case RIGHT -> room;
            };
        String more = level + 1 < lines.size() ? "+" : " ";
        printed.add(" ".repeat(1 + before) + line + " ".repeat(room - before) + more);
      }
      out.println(printed.toString().stripTrailing());
    }
  }

  /** Control characters are spelled out, so that a stored value cannot steer the terminal. */
  private static List<String> lines(String cell) {
    if (cell.chars().noneMatch(Character::isISOControl)) {
      return List.of(cell);
    }
    StringBuilder shown = new StringBuilder();
    for (int i = 0; i < cell.length(); i++) {
      char next = cell.charAt(i);
      boolean plain = next == '\n' || !Character.isISOControl(next);
      shown.append(plain ? String.valueOf(next) : "\\x%02X".formatted((int) next));
    }
    return List.of(shown.toString().split("\n", -1));
  }
}
