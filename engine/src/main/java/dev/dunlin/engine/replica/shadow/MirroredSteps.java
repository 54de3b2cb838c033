package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.Step;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A migration replica's steps, as the owner's {@link Mirror} streams them. */
final class MirroredSteps implements StepSource {
  private static final long REQUEST_MILLIS = 300;
  private static final long GAP_MILLIS_MAX = 2_000;

  private record Stream(
      long number, FrameOrder frames, Backlog backlog, NavigableMap<Long, List<Bytes>> barriers) {}

  private final ShardId id;
  private final Environment environment;
  private final LocalShards localShards;
  private final Post post;
  private NodeId owner;
  private long attempt;
  private long requestAtMillis;
  private @Nullable Stream stream;
  private boolean hasSecondStream;

  MirroredSteps(
      ShardId id, NodeId owner, Environment environment, LocalShards localShards, Post post) {
    this.id = id;
    this.owner = owner;
    this.environment = environment;
    this.localShards = localShards;
    this.post = post;
    attempt = environment.random().nextLong();
    requestAtMillis = nowMillis();
  }

  void setOwner(NodeId next) {
    owner = next;
  }

  void receive(ReplicaMessage.Frame frame) {
    if (frame.attempt() != attempt) {
      return;
    }
    if (stream == null) {
      stream =
          new Stream(frame.stream(), new FrameOrder(), new Backlog(frame.after()), new TreeMap<>());
    }
    Stream present = stream;
    if (present.number() == frame.stream()) {
      present.frames().add(frame, nowMillis(), step -> file(step, present));
    } else {
      hasSecondStream = true;
    }
  }

  private void file(Step step, Stream into) {
    if (step instanceof Step.Barrier barrier) {
      into.barriers().put(barrier.epoch(), barrier.notices());
    }
    into.backlog().add(step, nowMillis());
  }

  /** A node that owns no shard may be in no tree, and so hear no barrier of its own. */
  @Override
  public @Nullable Backlog gather() {
    if (stream == null) {
      return null;
    }
    CatalogHistory catalogHistory = localShards.catalogHistory();
    NavigableMap<Long, List<Bytes>> barriers = stream.barriers();
    for (boolean goesOn = localShards.owned().isEmpty(); goesOn; ) {
      List<Bytes> notices = barriers.get(catalogHistory.current());
      goesOn = notices != null && localShards.tryCloseEpochOfCopies(notices);
    }
    barriers.headMap(Math.max(catalogHistory.current(), stream.backlog().droppedThrough())).clear();
    return stream.backlog();
  }

  @Override
  public Optional<String> fault() {
    if (hasSecondStream) {
      return Optional.of("the owner has begun another stream");
    }
    return stream != null && stream.frames().gapMillis(nowMillis()) > GAP_MILLIS_MAX
        ? Optional.of("a message from the owner was lost")
        : Optional.empty();
  }

  @Override
  public void tick(long finished) {
    if (localShards.hasCatalog(id) && nowMillis() >= requestAtMillis) {
      requestAtMillis = nowMillis() + REQUEST_MILLIS;
      post.prepare(owner, new ReplicaMessage.Request(id, attempt)).run();
    }
  }

  @Override
  public void startOver() {
    attempt = environment.random().nextLong();
    stream = null;
    hasSecondStream = false;
  }

  private long nowMillis() {
    return environment.eventLoop().nowMillis();
  }
}
