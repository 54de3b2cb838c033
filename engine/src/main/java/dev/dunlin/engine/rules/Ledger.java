package dev.dunlin.engine.rules;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.checkpoint.Chunk;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.engine.message.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The rules of each recent epoch. They come from the words as epochs close, or from a checkpoint
 * when the node has missed more than others still keep.
 */
public final class Ledger {
  /** The rules from some epoch on, and what a checkpoint keeps of the passing notices in them. */
  private record Era(Rules rules, List<Rulebook.Dated> standing) {}

  private final Rulebook rulebook;
  private final NavigableMap<Long, Era> rulesFrom = new TreeMap<>();
  private final NavigableMap<Long, List<Bytes>> noticesByEpoch = new TreeMap<>();
  private final TreeSet<Long> cuts = new TreeSet<>();
  private long current = 1;
  private long safeCut;

  public Ledger(Rulebook.Listener listener) {
    rulebook = new Rulebook(listener);
    rulesFrom.put(0L, new Era(rulebook.rules(), List.of()));
  }

  /** The epoch after the last that every shard is known to have closed. */
  public long current() {
    return current;
  }

  /** The highest cut that this node knows to be safe. */
  public long safeCut() {
    return safeCut;
  }

  /** The rules of the current epoch. */
  public Rules rules() {
    return rulebook.rules();
  }

  /** The rules of an epoch up to the current one, unless it is well behind the safe cut. */
  public Optional<Rules> rulesAt(long epoch) {
    check(epoch <= current, "the rules of epoch %d are not known in epoch %d", epoch, current);
    return Optional.ofNullable(rulesFrom.floorEntry(epoch)).map(era -> era.getValue().rules());
  }

  public boolean isCut(long epoch) {
    return cuts.contains(epoch);
  }

  public boolean hasUnsafeCut() {
    return cuts.higher(safeCut) != null;
  }

  /** Every shard has closed the current epoch, with these notices. */
  public void close(List<Bytes> notices) {
    long epoch = current++;
    if (notices.isEmpty()) {
      return;
    }
    noticesByEpoch.put(epoch, notices);
    List<Command.Notice> changes = new ArrayList<>();
    for (Bytes encoded : notices) {
      switch (Command.decode(encoded.array())) {
        case Command.Cut _ -> cuts.add(current);
        case Command.Notice notice -> changes.add(notice);
        case Command.OfPiece _, Command.Tick _, Command.Forget _ ->
            throw new IllegalStateException("a write came as a notice");
      }
    }
    if (!changes.isEmpty()) {
      rulebook.apply(changes, current);
      noteRules();
    }
  }

  /** What a checkpoint's notices gain and lose from one cut to the next. */
  public Optional<Chunk> save(long after, long through) {
    Minutes minutes = new Minutes();
    noticesByEpoch
        .subMap(after, through)
        .forEach((epoch, notices) ->
            minutes.addAll(
                1,
                Minutes.Part.LASTING,
                epoch,
                notices.stream().filter(Ledger::isLasting).toList()));
    minutes.addAll(-1, Minutes.Part.LATEST, after, noticesOf(after));
    minutes.addAll(1, Minutes.Part.LATEST, through, noticesOf(through));
    if (!standingAt(after).equals(standingAt(through))) {
      addStanding(-1, after, minutes);
      addStanding(1, through, minutes);
    }
    return minutes.chunk();
  }

  /** Takes all the chunks of notices up to a safe cut, and applies what is news. */
  public void catchUp(List<Chunk> chunks, long cut) {
    if (current <= cut) {
      Batch sum = Minutes.sum(chunks);
      Minutes.read(sum, Minutes.Part.LASTING)
          .tailMap(current)
          .forEach((epoch, notices) -> {
            skipTo(epoch);
            close(notices);
          });
      skipTo(cut);
      List<Rulebook.Dated> standing = new ArrayList<>();
      Minutes.read(sum, Minutes.Part.STANDING)
          .forEach((version, notices) ->
              notices.forEach(notice ->
                  standing.add(
                      new Rulebook.Dated(
                          version, (Command.Notice) Command.decode(notice.array())))));
      rulebook.restore(standing, cut);
      noteRules();
      close(Minutes.read(sum, Minutes.Part.LATEST).getOrDefault(cut, List.of()));
    }
    markSafe(cut);
  }

  /** Successors load a little behind the owners, so the cut before this one is kept too. */
  public void markSafe(long cut) {
    if (cut > safeCut) {
      forgetBefore(Math.min(safeCut, current));
      safeCut = cut;
    }
  }

  private void noteRules() {
    rulesFrom.put(current, new Era(rulebook.rules(), rulebook.standing()));
  }

  private List<Bytes> noticesOf(long epoch) {
    return noticesByEpoch.getOrDefault(epoch, List.of());
  }

  private List<Rulebook.Dated> standingAt(long epoch) {
    return requireNonNull(rulesFrom.floorEntry(epoch)).getValue().standing();
  }

  private void addStanding(long weight, long cut, Minutes minutes) {
    for (Rulebook.Dated dated : standingAt(cut)) {
      minutes.add(
          weight, Minutes.Part.STANDING, dated.version(), 0, new Bytes(dated.notice().encode()));
    }
  }

  private static boolean isLasting(Bytes encoded) {
    return Command.decode(encoded.array()) instanceof Command.Notice notice
        && Rulebook.isLasting(notice);
  }

  /** The rules of the epochs in between are not known. */
  private void skipTo(long epoch) {
    current = epoch;
    Era last = rulesFrom.lastEntry().getValue();
    forgetBefore(epoch);
    rulesFrom.clear();
    rulesFrom.put(epoch, last);
  }

  private void forgetBefore(long epoch) {
    Long governing = rulesFrom.floorKey(epoch);
    if (governing != null) {
      rulesFrom.headMap(governing).clear();
    }
    noticesByEpoch.headMap(epoch).clear();
    cuts.headSet(epoch).clear();
  }
}
