package dev.dunlin.engine.control;

import dev.dunlin.dataflow.Scan;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Lets builds go before the long moves of live operators. Somebody waits for a build, while a move
 * only makes the plan cheaper, and its rows may cost hundreds of times as much. So a move's scan
 * takes only tiny steps while another is awaited, and the builds that share its cursor get their
 * own. See journal/bugs/moves-hold-up-builds.md.
 *
 * @param awaited the operators of the views that are being built
 * @param yielding the operators whose own cursors give way
 * @param hasRoom whether more builds may go ahead
 */
record Precedence(Set<Integer> awaited, Set<Integer> yielding, boolean hasRoom) {
  static final Precedence NONE = new Precedence(Set.of(), Set.of(), false);

  /** Each reads its table by itself, so later builds wait, and then go ahead together. */
  private static final int OWN_SCANS_MAX = 4;

  static Precedence of(List<Scan> scans, Set<Integer> awaited, Predicate<Scan> isLong) {
    Predicate<Scan.Feed> isAwaited = feed -> awaited.contains(feed.target());
    if (scans.stream().flatMap(scan -> scan.feeds().stream()).noneMatch(isAwaited)) {
      return NONE;
    }
    return new Precedence(
        awaited,
        scans.stream()
            .filter(scan -> scan.ownFeeds().isEmpty() && isLong.test(scan))
            .filter(scan -> !scan.feeds().stream().allMatch(isAwaited))
            .filter(scan -> scan.feeds().stream().filter(isAwaited).allMatch(Scan.Feed::mayGoAhead))
            .map(Scan::operator)
            .collect(Collectors.toSet()),
        scans.stream().filter(scan -> !scan.ownFeeds().isEmpty()).count() < OWN_SCANS_MAX);
  }

  boolean givesWay(Scan scan) {
    return scan.ownFeeds().isEmpty() && yielding.contains(scan.operator());
  }

  /** Of a scan that gives way, the feeds that are to go ahead now. */
  List<Integer> feedsLeaving(Scan scan) {
    return scan.feeds().stream()
        .filter(feed -> hasRoom && awaited.contains(feed.target()))
        .map(Scan.Feed::number)
        .toList();
  }
}
