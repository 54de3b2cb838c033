package dev.dunlin.log;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * What the holders of a shard that are up have reported in one term, and what follows from it.
 *
 * <p>The roster promises that one of them took part in every commit, so the most recent tail has
 * every committed record. But the roster cannot see a disk that was damaged, emptied or rolled
 * back. So the tail is taken only if some copy is <em>intact</em>, as far as all the reports can
 * show.
 */
final class Survey {
  private final Shard shard;
  private final List<NodeId> up = new ArrayList<>();
  private final Map<NodeId, Summary> heard = new TreeMap<>();
  private int downCount;

  Survey(Shard shard, Roster roster) {
    this.shard = shard;
    for (NodeId holder : shard.holders()) {
      Optional<Member> member = roster.member(holder);
      if (member.filter(Member::isUp).isPresent()) {
        up.add(holder);
      } else if (member.isPresent()) {
        downCount++;
      }
    }
  }

  /** The holders that are up, the owner first. */
  List<NodeId> up() {
    return up;
  }

  /** Returns whether this report was the last that was awaited. */
  boolean hear(NodeId from, Summary summary) {
    return up.contains(from)
        && heard.putIfAbsent(from, summary) == null
        && heard.size() == up.size();
  }

  /** Who has the most recent tail. The owner wins a tie. */
  NodeId source() {
    NodeId best = shard.owner();
    for (NodeId holder : up) {
      if (lineageOf(holder).tail().compareTo(lineageOf(best).tail()) > 0) {
        best = holder;
      }
    }
    return best;
  }

  Mark tail() {
    return lineageOf(source()).tail();
  }

  /** The furthest that any copy was trimmed. */
  Base base() {
    return up.stream()
        .map(holder -> lineageOf(holder).base())
        .max(Comparator.comparingLong(Base::index))
        .orElseThrow();
  }

  /** The index up to which a holder has the source's log, once it has moved to this base. */
  long sharedBy(NodeId holder, Base base) {
    Lineage own = lineageOf(holder);
    return Math.max(Math.max(base.index(), own.baseIndex()), own.sharedWith(lineageOf(source())));
  }

  /** Why going on might drop an acknowledged record in silence, if it might. */
  Optional<String> objection() {
    String most = "node " + source().number() + " has the most recent copy, and it ";
    if (tail().stamp() >= shard.term()) {
      return Optional.of(most + "is from the future: it ends at " + tail());
    }
    if (up.stream().allMatch(holder -> faultOf(holder).isPresent())) {
      StringJoiner faults = new StringJoiner("; ", "no replica that is up is intact: ", "");
      up.forEach(
          holder -> faults.add("node " + holder.number() + " " + faultOf(holder).orElseThrow()));
      return Optional.of(faults.toString());
    }
    return lackOf(source()).map(lack -> most + lack);
  }

  private Optional<String> faultOf(NodeId holder) {
    return summaryOf(holder).damage().or(() -> lackOf(holder)).or(() -> absenceOf(holder));
  }

  private Optional<String> lackOf(NodeId holder) {
    return heard.values().stream()
        .map(Summary::committed)
        .filter(committed -> !lineageOf(holder).reaches(committed))
        .max(Comparator.naturalOrder())
        .map(committed -> "is old or empty: it lacks " + committed + ", which was committed");
  }

  /**
   * The last records to be committed are not yet known as such. A copy can vouch for them only if
   * it was in the group then. A later roster may have committed some if a record says so, or if
   * three nodes that can't speak for themselves may have opened it.
   */
  private Optional<String> absenceOf(NodeId holder) {
    long joined = summaryOf(holder).joined();
    long damagedCount =
        heard.values().stream()
            .filter(other -> other.damage().isPresent() && other.joined() > joined)
            .count();
    // A disk that began empty may have been emptied, and then it has forgotten what it joined.
    long emptyCount = heard.values().stream().filter(Summary::beganEmpty).count();
    boolean mayHaveMissed =
        heard.values().stream().anyMatch(other -> other.committed().stamp() > joined)
            || (damagedCount > 0 && damagedCount + downCount >= shard.group().size())
            || (downCount > 0 && emptyCount + damagedCount + downCount >= shard.group().size());
    return mayHaveMissed && !shard.complete().contains(holder)
        ? Optional.of("was not in the group when the last records were written")
        : Optional.empty();
  }

  private Lineage lineageOf(NodeId holder) {
    return summaryOf(holder).lineage();
  }

  private Summary summaryOf(NodeId holder) {
    return requireNonNull(heard.get(holder));
  }
}
