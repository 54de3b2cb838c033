package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.Lists;
import dev.dunlin.engine.machine.protocol.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Works out which commits a barrier lets win. Every node comes to the same. */
public final class Decisions {
  /** No attempt is this old, since epochs count from 1. */
  private static final long VETO_SINCE = 0;

  private final List<Bytes> others;

  /** No two of them share a key. */
  private final Map<Long, Command.Decide> unbeaten = new LinkedHashMap<>();

  Decisions(List<Bytes> notices, long epoch) {
    others = notices.stream().filter(notice -> !Command.isDecide(notice.array())).toList();
    List<Command.Decide> byAge =
        decidesIn(notices)
            .filter(decide -> decide.epoch() == epoch)
            .sorted(Comparator.comparingLong(Command.Decide::since))
            .toList();
    if (byAge.stream().anyMatch(decide -> decide.since() == VETO_SINCE)) {
      return;
    }
    Set<Long> beaten = new HashSet<>();
    for (Command.Decide next : byAge) {
      if (!beaten.contains(next.attempt())
          && next.rivals().stream().noneMatch(unbeaten::containsKey)) {
        unbeaten.put(next.attempt(), next);
        beaten.addAll(next.rivals());
      }
    }
  }

  /** A notice that lets no attempt win the epoch in which it is logged. */
  public static byte[] veto(long epoch) {
    return new Command.Decide(0, epoch, VETO_SINCE, List.of(), Optional.empty()).encode();
  }

  /** The winners among notices that are {@link #settled}. */
  static List<Long> winnersIn(List<Bytes> settled) {
    return decidesIn(settled).map(Command.Decide::attempt).toList();
  }

  /** The other notices, and then the definitions that the unbeaten commits bring. */
  List<Bytes> toApply() {
    return Lists.concat(
        others,
        unbeaten.values().stream()
            .flatMap(decide -> decide.definition().stream())
            .map(define -> new Bytes(define.encode()))
            .toList());
  }

  /**
   * Those, and a bare decision for each winner, given the tickets of the definitions that were
   * made. Checkpoints keep this form, which settles to itself.
   */
  List<Bytes> settled(Set<Long> made) {
    List<Bytes> settled = new ArrayList<>(toApply());
    for (Command.Decide decide : unbeaten.values()) {
      if (decide.definition().stream().allMatch(define -> made.contains(define.ticket()))) {
        settled.add(
            new Bytes(
                new Command.Decide(
                        decide.attempt(),
                        decide.epoch(),
                        decide.since(),
                        List.of(),
                        Optional.empty())
                    .encode()));
      }
    }
    return settled;
  }

  private static Stream<Command.Decide> decidesIn(List<Bytes> notices) {
    return notices.stream()
        .map(Bytes::array)
        .filter(Command::isDecide)
        .map(notice -> (Command.Decide) Command.decodeLogged(notice));
  }
}
