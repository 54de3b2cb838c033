package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.MemoryDisk;
import dev.dunlin.overlay.LargeLayout;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.overlay.Terms;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Some nodes' logs on memory disks, with a network that reorders and repeats messages. It holds a
 * message back until its roster is adopted, but leaves it to the log to drop those of old rosters.
 */
final class TestGroup {
  private static final LargeLayout WITH_SPARES = new LargeLayout(0, 1, 3);

  /** One node: a disk that lasts, and the log of its current process. */
  final class Node implements InputLog.Outbox {
    final NodeId id;
    final Deque<Runnable> syncs = new ArrayDeque<>();
    final MemoryDisk disk = new MemoryDisk(syncs::add);
    final Set<String> syncedTags = new HashSet<>();
    WatchedDisk watched;
    InputLog log;
    long process;
    String machine = "machine";
    String zone = "zone";

    /** The newest roster that it has learned, whether or not that names its process. */
    Roster roster;

    private final List<Runnable> early = new ArrayList<>();

    /** The messages to and from it that its stall holds up. */
    private final List<Runnable> unread = new ArrayList<>();

    private boolean isStalled;
    long unreadBytes;
    final Map<ShardId, Integer> depositions = new HashMap<>();

    Node(NodeId id) {
      this.id = id;
    }

    void restart() {
      disk.kill();
      syncs.clear();
      process++;
      roster = null;
      early.clear();
      watched = new WatchedDisk(disk, syncedTags);
      log = new InputLog(watched, this, limits, new Random(process));
    }

    /** It sends and takes no message until it wakes. */
    void stall() {
      isStalled = true;
    }

    /** It wakes, and what was held up is lost. */
    void loseUnread() {
      if (isStalled) {
        losses.add(new Terms.Loss(id, id));
      }
      unread.clear();
      wake();
    }

    void wake() {
      isStalled = false;
      network.addAll(unread);
      unread.clear();
      unreadBytes = 0;
    }

    /** All its files but the one spare. */
    List<String> segments() {
      return disk.list().stream().filter(file -> !file.equals(SegmentFiles.SPARE)).toList();
    }

    boolean isSeated() {
      return roster != null && roster.member(id).orElseThrow().process() == process;
    }

    void learn(Roster next) {
      if (roster != null && roster.number() >= next.number()) {
        return;
      }
      roster = next;
      if (isSeated()) {
        log.adopt(next, id);
      } else {
        log.suspend();
      }
      network.addAll(early);
      early.clear();
    }

    void discardWhatHasLeft() {
      for (ShardId shard : log.held()) {
        if (isSeated()
            && roster.shards().stream()
                .noneMatch(kept -> kept.id().equals(shard) && kept.isLogHeldBy(id))) {
          log.discard(shard);
        }
      }
      log.flush();
    }

    /** Runs something that may read the disk. */
    void run(Runnable task) {
      try {
        task.run();
      } catch (UnusableLogException e) {
        onStop.accept(this);
        lines.add(e.getMessage());
        restart();
      }
    }

    @Override
    public void send(NodeId to, Consumer<WireWriter> message) {
      WireWriter out = new WireWriter();
      message.accept(out);
      byte[] bytes = out.toBytes();
      long number = roster.number();
      messagesSent++;
      for (int copies = random.nextInt(8) == 0 ? 2 : 1; copies > 0; copies--) {
        network.add(() -> node(to).receive(id, number, bytes));
      }
    }

    @Override
    public void deposed(ShardId shard) {
      depositions.merge(shard, 1, Integer::sum);
    }

    @Override
    public void advanced() {
      advances++;
    }

    @Override
    public void log(String line) {
      lines.add(line);
    }

    private void receive(NodeId from, long number, byte[] bytes) {
      Node stalled = isStalled ? this : node(from);
      if (stalled.isStalled) {
        stalled.unread.add(() -> receive(from, number, bytes));
        stalled.unreadBytes += bytes.length;
        return;
      }
      if (roster == null || roster.number() < number) {
        early.add(() -> receive(from, number, bytes));
        return;
      }
      run(() -> log.receive(from, new WireReader(bytes)));
      log.flush();
    }
  }

  final Random random;
  final List<Node> nodes = new ArrayList<>();
  final List<String> lines = new ArrayList<>();
  final List<Runnable> network = new ArrayList<>();

  /** Those that no roster has dealt with yet. */
  final List<Terms.Loss> losses = new ArrayList<>();

  Consumer<Node> onStop = _ -> {};
  int messagesSent;
  int advances;

  private final Limits limits;
  private Roster newest;

  /** Whether the followers in later rosters run their shards. */
  boolean hasSpares;

  TestGroup(long seed, int nodeCount, Limits limits) {
    random = new Random(seed);
    this.limits = limits;
    for (int i = 0; i < nodeCount; i++) {
      nodes.add(new Node(new NodeId(i)));
    }
    nodes.forEach(Node::restart);
  }

  Node node(NodeId id) {
    return nodes.get(id.number());
  }

  /** The next roster, with new terms for all. Nobody has learned it yet. */
  Roster roster(List<Shard> shards, Set<NodeId> down) {
    return roster(
        shards, down, nodes.stream().map(node -> new Terms.Loss(node.id, node.id)).toList());
  }

  /** The same, with new terms only where it changes something or a message was lost. */
  Roster roster(List<Shard> shards, Set<NodeId> down, List<Terms.Loss> losses) {
    List<Member> members = new ArrayList<>();
    for (Node node : nodes) {
      long process = down.contains(node.id) ? Member.DOWN : node.process;
      members.add(
          new Member(node.id, node.id + ":1", node.machine, node.zone, process, false, false));
    }
    Roster before = newest == null ? new Roster(1, 0, members, List.of(), 32, false, 0) : newest;
    Roster next = new Roster(1, before.number() + 1, members, shards, 32, false, nodes.size());
    newest = Terms.assign(before, hasSpares ? next.foundedAs(1, WITH_SPARES) : next, losses);
    return newest;
  }

  static Shard shard(
      int number, List<NodeId> group, List<NodeId> complete, List<NodeId> formers, boolean active) {
    return new Shard(new ShardId(number), 0, 0, group, complete, formers, Optional.empty(), active);
  }

  /** Delivers one message or finishes one sync. Returns false if there was none. */
  boolean step() {
    List<Node> syncing = nodes.stream().filter(node -> !node.syncs.isEmpty()).toList();
    if (network.isEmpty() && syncing.isEmpty()) {
      return false;
    }
    int choice = random.nextInt(network.size() + syncing.size());
    if (choice < network.size()) {
      network.remove(choice).run();
    } else {
      syncing.get(choice - network.size()).syncs.remove().run();
    }
    return true;
  }

  void settle() {
    nodes.forEach(node -> node.log.flush());
    while (step()) {}
  }

  /** Runs all that can happen without {@code slow} finishing a sync. */
  void settleWithout(Node slow) {
    nodes.forEach(node -> node.log.flush());
    List<Runnable> held = new ArrayList<>();
    do {
      held.addAll(slow.syncs);
      slow.syncs.clear();
    } while (step());
    slow.syncs.addAll(held);
  }

  /** Pops what a shard's cursor has, up to a count, as text. */
  static List<String> drain(InputLog log, ShardId shard, int countMax) {
    List<String> entries = new ArrayList<>();
    while (entries.size() < countMax && log.peek(shard) != null) {
      entries.add(textOf(log.peek(shard)));
      log.pop(shard);
    }
    return entries;
  }

  static String textOf(Entry entry) {
    return switch (entry) {
      case Entry.Input input ->
          input.epoch() + ":" + new String(input.payload(), StandardCharsets.UTF_8);
      case Entry.Close close -> close.epoch() + " closed";
    };
  }
}
