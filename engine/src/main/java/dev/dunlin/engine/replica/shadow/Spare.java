package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;

/** The shard that this node runs as a spare, as the node's part in a routing term sees it. */
public interface Spare {
  /** That part, as the spare sees it. */
  interface Place {
    /** Takes the spare's part of a round, which may stand in for the owner's. */
    void send(ShardId shard, int route, long epoch, List<Section> sections);

    /** The first epoch after some other in which a round for the shards has begun and not ended. */
    long firstUndeliveredAfter(long epoch);
  }

  /**
   * What a spare that was running has for its shard, once a roster has made it the owner.
   *
   * @param lead the last owner's last word
   * @param forwarded the rows of the write route, by their epochs
   */
  record Inheritance(Lead lead, Deliveries deliveries, NavigableMap<Long, Forwarded> forwarded) {}

  /** As the newest roster has it. */
  Shard shard();

  /** The owner's latest word in this routing term. */
  Optional<Lead> lead();

  /**
   * The checkpoint from which it goes on, if it cannot wait for the next. It has missed those
   * rounds.
   */
  OptionalLong rewoundTo();

  /** Its rows go there from now on. */
  void sitAt(Place place);

  void take(Step.Delivery delivery);
}
