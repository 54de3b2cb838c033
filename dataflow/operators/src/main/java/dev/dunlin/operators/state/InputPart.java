package dev.dunlin.operators.state;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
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

  /**
   * Cuts input into at most so many slices, each with all the rows of some keys. The keys of a
   * slice are neighbours in the stores, so each stored block is read for one slice only.
   */
  public static List<List<InputPart>> slice(List<InputPart> input, int keyCount, int count) {
    List<List<InputPart>> slices = new ArrayList<>();
    while (slices.size() < count) {
      slices.add(new ArrayList<>());
    }
    for (InputPart part : input) {
      long[] hashes = Hashing.hash(part.key(keyCount), part.rows.size());
      int[] sliceOfRow = new int[hashes.length];
      Arrays.setAll(sliceOfRow, row -> (int) ((hashes[row] & (Arc.TURN - 1)) * count / Arc.TURN));
      Buckets buckets = new Buckets(sliceOfRow, count);
      for (int slice = 0; slice < count; slice++) {
        if (buckets.size(slice) > 0) {
          slices.get(slice).add(new InputPart(part.number, buckets.take(part.rows, slice)));
        }
      }
    }
    slices.removeIf(List::isEmpty);
    return slices;
  }

  public List<Column> key(int keyCount) {
    return rows.columns().subList(0, keyCount);
  }
}
