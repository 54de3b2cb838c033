package dev.dunlin.operators.state;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Hashing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Cuts an operator's input into slices, each with all the rows of some keys. The keys of a slice
 * are neighbours in the stores, so each stored block is read for one slice only. Many parts are cut
 * in several steps.
 */
public final class SlicedInput {
  private static final int STEP_ROWS = 32_768;

  private final Deque<InputPart> uncut;
  private final Deque<List<InputPart>> slices = new ArrayDeque<>();
  private final int keyCount;

  /** It makes at most {@code count} slices. */
  public SlicedInput(List<InputPart> input, int keyCount, int count) {
    uncut = new ArrayDeque<>(input);
    this.keyCount = keyCount;
    while (slices.size() < count) {
      slices.add(new ArrayList<>());
    }
  }

  public boolean isEmpty() {
    return slices.isEmpty();
  }

  /** The next slice, with each part once. It has no parts while more is to be cut. */
  public List<InputPart> next() {
    if (!uncut.isEmpty()) {
      InputPart.merge(takeStep()).forEach(this::cut);
      if (!uncut.isEmpty()) {
        return List.of();
      }
      slices.removeIf(List::isEmpty);
    }
    return InputPart.merge(slices.removeFirst());
  }

  private List<InputPart> takeStep() {
    List<InputPart> taken = new ArrayList<>();
    for (int room = STEP_ROWS; room > 0 && !uncut.isEmpty(); ) {
      taken.add(uncut.removeFirst());
      room -= taken.getLast().rows().size();
    }
    return taken;
  }

  private void cut(InputPart part) {
    int count = slices.size();
    long[] hashes = Hashing.hash(part.key(keyCount), part.rows().size());
    int[] sliceOfRow = new int[hashes.length];
    Arrays.setAll(sliceOfRow, row -> (int) ((hashes[row] & (Arc.TURN - 1)) * count / Arc.TURN));
    Buckets buckets = new Buckets(sliceOfRow, count);
    int number = 0;
    for (List<InputPart> slice : slices) {
      if (buckets.size(number) > 0) {
        slice.add(new InputPart(part.number(), buckets.take(part.rows(), number)));
      }
      number++;
    }
  }
}
