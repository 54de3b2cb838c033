package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.Batch;
import dev.dunlin.core.NodeId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a host knows of one guest. */
final class Guest {
  enum Phase {
    /** It has yet to speak in this term. */
    SILENT,
    /** It gets the catalog, serves nobody, and holds nothing up. */
    CATCHING_UP,
    /** No epoch closes without it. */
    SERVING
  }

  final NodeId node;
  final HostLink<ToHost> link;

  /** Who waits for each of its next notes. */
  final Deque<Consumer<Batch>> noteReaders = new ArrayDeque<>();

  Phase phase = Phase.SILENT;

  /** The first epoch whose barrier it neither has nor has been sent. */
  long nextBarrier;

  /** The last that it was sent. */
  @Nullable HostStatus status;

  /** What it is to be asked as soon as it has been sent all barriers. */
  ToGuest.@Nullable Close unsentClose;

  long askedEpoch;
  long readyEpoch;

  /** Its answer for {@link #readyEpoch}. */
  ToHost.Ready ready = new ToHost.Ready(List.of(), 0, false, 0, List.of());

  Guest(NodeId node, HostLink<ToHost> link) {
    this.node = node;
    this.link = link;
  }

  void send(ToGuest message) {
    link.send(message::write);
  }

  /** Until its first answer, it may be waiting for any feed that shards send again. */
  boolean follows(int route) {
    return readyEpoch == 0 || ready.feedRoutes().contains(route);
  }
}
