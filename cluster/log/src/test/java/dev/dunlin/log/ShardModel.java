package dev.dunlin.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Uses one shard's log as the engine would, through any owner, and checks all that it gives. */
final class ShardModel {
  /** It names one unbroken time in which a node leads. */
  private record Turn(long routing, InputLog process, int depositions) {}

  /** The shard as one leader has it in one turn. */
  private static final class Tenure {
    final List<String> appended = new ArrayList<>();
    int position;
  }

  private final TestGroup group;
  private final ShardId id;
  private final List<String> given = new ArrayList<>();

  /** How many entries had been given by the close of each epoch, from 0. */
  private final List<Integer> closes = new ArrayList<>(List.of(0));

  private final Map<Long, Integer> givenBeforeRoster = new HashMap<>();
  private final Map<Turn, Tenure> tenures = new HashMap<>();
  private final Map<Long, List<Shard>> groupsByRouting = new HashMap<>();
  private final Map<InputLog, InputLog.Lead> questions = new HashMap<>();
  private long trimAsked;
  private int payloads;

  ShardModel(TestGroup group, ShardId id) {
    this.group = group;
    this.id = id;
  }

  int givenCount() {
    return given.size();
  }

  void decided(Roster roster) {
    givenBeforeRoster.put(roster.number(), given.size());
    groupsByRouting.computeIfAbsent(roster.routing(), _ -> new ArrayList<>()).add(shardIn(roster));
  }

  /** Does something, if this node thinks that it leads the shard and has opened it. */
  void use(TestGroup.Node node) {
    if (!node.isSeated()) {
      return;
    } else if (!node.log.leads(id)) {
      node.run(() -> readAsSpare(node));
      return;
    }
    Tenure tenure = tenure(node);
    checkProof(node.log);
    long epoch = node.log.openEpoch(id);
    switch (group.random.nextInt(12)) {
      case 0, 1, 2 -> node.run(() -> read(node, group.random.nextInt(20)));
      case 3, 4, 5 -> {
        node.log.closeEpoch(id);
        tenure.appended.add(epoch + " closed");
      }
      case 6 -> trim(node, Math.max(0, closes.size() - 1 - group.random.nextInt(12)));
      default -> {
        int padding = group.random.nextInt(group.random.nextInt(100) == 0 ? 30_000 : 100);
        String payload = WatchedDisk.tag(++payloads * 10 + id.number()) + "-".repeat(padding);
        node.log.append(id, payload.getBytes(StandardCharsets.UTF_8));
        tenure.appended.add(epoch + ":" + payload);
      }
    }
    if (group.random.nextInt(3) > 0) {
      node.log.flush();
    }
  }

  /** A proof of some moment must not take an epoch for open that anybody had read as closed. */
  private void checkProof(InputLog log) {
    InputLog.Lead asked = questions.get(log);
    InputLog.Lead proven = log.provenLead(id);
    if (asked != null && proven.moment() >= asked.moment()) {
      assertThat(proven.openEpoch()).isGreaterThanOrEqualTo(asked.openEpoch());
      questions.remove(log);
    } else if (asked == null) {
      questions.put(log, new InputLog.Lead(log.moment(), closes.size()));
      if (closes.size() % 2 == 0) {
        log.proveLead(id);
      }
    }
  }

  /** With nothing in flight, the owner must give all that was ever given, and all that it took. */
  void requireAll(TestGroup.Node owner) {
    Tenure tenure = tenure(owner);
    read(owner, Integer.MAX_VALUE);
    assertThat(tenure.position).isEqualTo(given.size());
    assertThat(given.subList(given.size() - tenure.appended.size(), given.size()))
        .isEqualTo(tenure.appended);
    assertThat(owner.log.openEpoch(id)).isEqualTo(closes.size());
  }

  void closeAndTrimAll(TestGroup.Node owner) {
    owner.log.closeEpoch(id);
    group.settle();
    read(owner, Integer.MAX_VALUE);
    trim(owner, closes.size() - 1);
    assertThat(owner.log.trimmedThrough(id)).isEqualTo(closes.size() - 1);
  }

  private void trim(TestGroup.Node node, long epoch) {
    trimAsked = Math.max(trimAsked, epoch);
    node.log.trim(id, epoch);
  }

  private Tenure tenure(TestGroup.Node node) {
    return tenures.computeIfAbsent(
        turnOf(node),
        turn -> {
          long trimmed = node.log.trimmedThrough(id);
          assertThat(trimmed).isLessThanOrEqualTo(trimAsked);
          int first = closes.get((int) trimmed);
          int last = Math.max(first, givenBeforeRoster.get(turn.routing()));
          Tenure tenure = new Tenure();
          tenure.position =
              group.random.nextBoolean() ? first : group.random.nextInt(first, last + 1);
          int epoch = (int) closes.stream().filter(close -> close <= tenure.position).count() - 1;
          node.log.seek(id, epoch, tenure.position - closes.get(epoch));
          return tenure;
        });
  }

  private void read(TestGroup.Node node, int countMax) {
    Tenure tenure = tenure(node);
    for (String entry : TestGroup.drain(node.log, id, countMax)) {
      if (tenure.position == given.size()) {
        giveFirst(entry, groupsByRouting.get(node.roster.routing()));
      }
      assertThat(entry).isEqualTo(given.get(tenure.position++));
    }
  }

  /** A spare may know of a commit before the leader does. */
  private void readAsSpare(TestGroup.Node node) {
    Shard shard = shardIn(node.roster);
    if (!shard.active()
        || !shard.group().contains(node.id)
        || node.log.leader(id).equals(node.id)) {
      return;
    }
    node.log
        .lookAheadIfCommitted(id, closes.size() - 1)
        .ifPresent(tail -> {
          int position = closes.get((int) tail.after());
          for (Entry entry = tail.next(); entry != null; entry = tail.next()) {
            if (position == given.size()) {
              giveFirst(TestGroup.textOf(entry), groupsByRouting.get(node.roster.routing()));
            }
            assertThat(TestGroup.textOf(entry)).isEqualTo(given.get(position++));
          }
        });
  }

  private void giveFirst(String entry, List<Shard> groups) {
    given.add(entry);
    if (entry.equals(closes.size() + " closed")) {
      closes.add(given.size());
      return;
    }
    assertThat(entry).startsWith(closes.size() + ":");
    String tag = WatchedDisk.tagsIn(entry.getBytes(StandardCharsets.UTF_8)).getFirst();
    // An incumbent may give what it committed with an earlier group.
    assertThat(groups)
        .as("one of the owner's groups has synced %s", tag)
        .anyMatch(shard -> {
          Predicate<NodeId> hasSynced = node -> group.node(node).syncedTags.contains(tag);
          int quorum = shard.witnesses().quorum();
          return quorum == 0
              ? shard.group().stream().allMatch(hasSynced)
              : shard.keepers().stream().filter(hasSynced).count() >= quorum
                  && shard.group().stream().anyMatch(hasSynced);
        });
  }

  private Shard shardIn(Roster roster) {
    return roster.shards().stream().filter(shard -> shard.id().equals(id)).findAny().orElseThrow();
  }

  private Turn turnOf(TestGroup.Node node) {
    return new Turn(node.roster.routing(), node.log, node.depositions.getOrDefault(id, 0));
  }
}
