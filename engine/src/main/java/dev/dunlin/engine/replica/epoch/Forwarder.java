package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.Section;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.log.Entry;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds a shard's part of each round of the write route in its log. That takes none of the shard's
 * state, so any of its runners can send it, even one that is still opening.
 */
public final class Forwarder {
  private final List<Command.Forward> records = new ArrayList<>();

  /** Takes the log's next entry, from the start of an epoch on. A close gives that epoch's part. */
  public Optional<List<Section>> take(Entry entry, Shard shard, Ring ring) {
    if (entry instanceof Entry.Input input) {
      if (Command.isForward(input.payload())
          && Command.decodeLogged(input.payload()) instanceof Command.Forward record
          && shard.holds(record.point())) {
        records.add(record);
      }
      return Optional.empty();
    }
    List<Section> sections =
        records.stream().flatMap(each -> Forwarded.sectionsOf(each, ring).stream()).toList();
    records.clear();
    return Optional.of(sections);
  }
}
