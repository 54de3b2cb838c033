package dev.dunlin.operators.state;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Some rows of one part of an operator's input. They start with its key. */
public record InputPart(int number, Batch rows) {
  public static long rowCount(List<InputPart> input) {
    long count = 0;
    for (InputPart part : input) {
      count += part.rows.size();
    }
    return count;
  }

  /** The same rows, with each part once. */
  public static List<InputPart> merge(List<InputPart> input) {
    boolean ascends = true;
    for (int at = 1; at < input.size(); at++) {
      ascends &= input.get(at - 1).number < input.get(at).number;
    }
    if (ascends) {
      return input;
    }
    Map<Integer, List<Batch>> byNumber = new TreeMap<>();
    input.forEach(
        part -> byNumber.computeIfAbsent(part.number, _ -> new ArrayList<>()).add(part.rows));
    List<InputPart> merged = new ArrayList<>();
    byNumber.forEach((number, rows) -> merged.add(new InputPart(number, Batch.concat(rows))));
    return merged;
  }

  public List<Column> key(int keyCount) {
    return rows.columns().subList(0, keyCount);
  }
}
