package dev.dunlin.log;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Founding;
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
 * What the holders of a shard's log have reported in one ballot, and what follows from it.
 *
 * <p>It ends once {@linkplain Shard#canRecoverFrom enough} have reported. One of those took part in
 * the last commit, and so has a tail of that term's stamp which reaches the record. A more recent
 * tail is a longer one of that term, or follows a later opening record. So the most recent tail has
 * every committed record. A narrow log needs all its replicas to open anyway, so it hears every
 * holder that is up, but no witness that is still learning.
 *
 * <p>The roster cannot see a disk that was damaged, emptied or rolled back. So the tail is taken
 * only if the reports show no more of those than the log can bear.
 */
final class Survey {
  private final Shard shard;
  private final Ballot ballot;
  private final NodeId leader;
  private final List<NodeId> up = new ArrayList<>();
  private final Map<NodeId, Summary> heard = new TreeMap<>();
  private int downCount;

  Survey(Shard shard, Roster roster, Ballot ballot) {
    this.shard = shard;
    this.ballot = ballot;
    leader = ballot.leaderIn(shard);
    for (NodeId holder : shard.witnesses().isWide() ? shard.logHolders() : shard.holders()) {
      Optional<Member> member = roster.member(holder);
      if (member.filter(Member::isUp).isPresent()) {
        up.add(holder);
      } else if (member.isPresent()) {
        downCount++;
      }
    }
  }

  /** Returns whether this report ends the survey. Later ones change nothing. */
  boolean hear(NodeId from, Summary summary) {
    return !isOver() && up.contains(from) && heard.putIfAbsent(from, summary) == null && isOver();
  }

  boolean awaitsOthersThan(List<NodeId> holders) {
    return !isOver() && !holders.containsAll(up);
  }

  private boolean isOver() {
    return shard.witnesses().isWide()
        ? heard.containsKey(leader) && shard.canRecoverFrom(heard::containsKey)
        : heard.size() == up.size();
  }

  /** Those that have reported, in the shard's order. */
  private List<NodeId> reporters() {
    return up.stream().filter(heard::containsKey).toList();
  }

  /** Who has the most recent tail. The leader wins a tie. */
  NodeId source() {
    NodeId best = leader;
    for (NodeId holder : reporters()) {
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
    return reporters().stream()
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
    if (Ballot.ofStamp(tail().stamp()).compareTo(ballot) >= 0) {
      return Optional.of(most + "is from the future: it ends at " + tail());
    }
    return (shard.witnesses().isWide() ? quorumsDamage() : replicasFaults())
        .or(() -> lackOf(source()).map(lack -> most + lack));
  }

  /** In a narrow log, one copy that is <em>intact</em> vouches for every commit. */
  private Optional<String> replicasFaults() {
    return up.stream().allMatch(holder -> faultOf(holder).isPresent())
        ? Optional.of("no replica that is up is intact: " + describe(up))
        : Optional.empty();
  }

  /** In a wide log no copy does, but the last commit is lost only if all its copies are. */
  private Optional<String> quorumsDamage() {
    List<NodeId> damaged =
        reporters().stream().filter(holder -> summaryOf(holder).damage().isPresent()).toList();
    long veteranCount = reporters().stream().filter(shard::isVeteran).count();
    return veteranCount < shard.witnesses().veteransNeeded()
            && damaged.size() >= Math.max(Founding.GROUP_SIZE, shard.witnesses().quorum())
        ? Optional.of("a whole quorum of its keepers may have lost a record: " + describe(damaged))
        : Optional.empty();
  }

  private String describe(List<NodeId> faulty) {
    StringJoiner faults = new StringJoiner("; ");
    faulty.forEach(
        holder -> faults.add("node " + holder.number() + " " + faultOf(holder).orElseThrow()));
    return faults.toString();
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
        heard.values().stream().anyMatch(other -> other.committed().term() > joined)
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
