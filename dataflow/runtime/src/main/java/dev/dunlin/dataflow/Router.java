package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.dataflow.match.Fanout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends one operator's changes down its feeds, from one shard. For each {@link Shuffle} it samples
 * how many aggregates a row reaches, and sends the row itself where that is fewer rows than their
 * partials. The rows of a hot key always go as partials, so that every hop can fold them.
 */
final class Router {
  private static final int SAMPLE_ROWS = 256;
  private static final int ROWS_BETWEEN_SAMPLES = 64 * SAMPLE_ROWS;

  /** A row is wider than a partial and is matched again, so it must replace this many of them. */
  private static final double PARTIALS_PER_ROW_MIN = 1.5;

  /** To send fewer rows than this share of all, it is worth matching them before they leave. */
  private static final double MATCHING_SHARE_MAX = 0.75;

  private static final Choice[] NO_CHOICES = {};

  private final double ringShare;
  private @Nullable Node node;

  /** One for each of that node's shuffles. */
  private Choice[] choices = NO_CHOICES;

  /** For the feeds that no shuffle carries. */
  private @Nullable Fanout<ExchangeInput> unshuffled;

  /** What travels for a shuffle's keys that are not hot. */
  private enum Cargo {
    PARTIALS,
    MATCHING_ROWS,
    ALL_ROWS
  }

  /** {@code ringShare} is the part of the ring that the shard holds. */
  Router(double ringShare) {
    this.ringShare = ringShare;
  }

  void send(Node source, Batch rows, Fanout.Sink<ExchangeInput> sink) {
    if (!source.equals(node)) {
      adopt(source);
    }
    for (Choice choice : choices) {
      boolean wasShuffled = choice.isShuffled();
      choice.sample(rows);
      unshuffled = wasShuffled == choice.isShuffled() ? unshuffled : null;
      if (choice.isShuffled()) {
        choice.send(rows, sink);
      }
    }
    if (unshuffled == null) {
      BitSet shuffled = new BitSet();
      for (int index = 0; index < choices.length; index++) {
        shuffled.set(index, choices[index].isShuffled());
      }
      unshuffled = source.fanoutWithout(shuffled);
    }
    unshuffled.send(rows, sink);
  }

  private void adopt(Node source) {
    Map<Integer, Choice> byLane = new HashMap<>();
    for (Choice choice : choices) {
      byLane.put(choice.shuffle.lane(), choice);
    }
    List<Choice> kept = new ArrayList<>();
    for (Shuffle shuffle : source.shuffles()) {
      kept.add(byLane.computeIfAbsent(shuffle.lane(), _ -> new Choice(shuffle)));
      kept.getLast().shuffle = shuffle;
    }
    node = source;
    choices = kept.toArray(NO_CHOICES);
    unshuffled = null;
  }

  private final class Choice {
    private Shuffle shuffle;
    private Cargo cargo = Cargo.PARTIALS;
    private @Nullable HeavyHitters hotKeys;
    private long rowsUntilSample;
    private int rowsInSample;

    // Earlier samples count for less and less, so that the choice neither flaps nor sticks.
    private double sampled;
    private double matching;
    private double partials;

    Choice(Shuffle shuffle) {
      this.shuffle = shuffle;
    }

    boolean isShuffled() {
      return cargo != Cargo.PARTIALS;
    }

    void sample(Batch rows) {
      if (rowsUntilSample > 0) {
        rowsUntilSample -= rows.size();
        return;
      }
      Batch some = rows.slice(0, Math.min(rows.size(), SAMPLE_ROWS));
      sampled += some.size();
      for (int count : shuffle.fanout().countMatches(some)) {
        matching += Math.min(count, 1);
        partials += count;
      }
      double sent = matching > MATCHING_SHARE_MAX * sampled ? sampled : matching;
      if (partials <= PARTIALS_PER_ROW_MIN * sent) {
        cargo = Cargo.PARTIALS;
      } else {
        cargo = sent < sampled ? Cargo.MATCHING_ROWS : Cargo.ALL_ROWS;
      }
      rowsInSample += some.size();
      if (rowsInSample >= SAMPLE_ROWS) {
        rowsInSample = 0;
        rowsUntilSample = ROWS_BETWEEN_SAMPLES;
        sampled *= 0.75;
        matching *= 0.75;
        partials *= 0.75;
      }
    }

    void send(Batch rows, Fanout.Sink<ExchangeInput> sink) {
      if (hotKeys == null) {
        hotKeys = new HeavyHitters(ringShare);
      }
      int size = rows.size();
      long[] hashes = Hashing.hash(shuffle.keys(rows), size);
      hotKeys.add(hashes);
      int[] matches = cargo == Cargo.ALL_ROWS ? null : shuffle.fanout().countMatches(rows);
      // The cold rows fill this from the front, and the hot ones from the back.
      int[] places = new int[size];
      int coldCount = 0;
      int firstHot = size;
      for (int row = 0; row < size; row++) {
        if (matches == null || matches[row] > 0) {
          places[hotKeys.isHeavy(hashes[row]) ? --firstHot : coldCount++] = row;
        }
      }
      if (coldCount > 0) {
        Batch narrow = shuffle.narrow(rows);
        sink.accept(
            shuffle.exchangeInput(),
            coldCount == size ? narrow : narrow.gather(places, 0, coldCount));
      }
      if (firstHot < size) {
        shuffle.fanout().send(rows.gather(places, firstHot, size), sink);
      }
    }
  }
}
