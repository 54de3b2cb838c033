package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.DefinitionCodec;
import dev.dunlin.plan.Relation;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The replaces that were under way at an upgrade. Each waits until the last query version has been
 * built again, and then starts over from its text. So if it cannot be built, that version goes on.
 */
final class PostponedReplaces {
  /** The view that each statement named, as the earlier release bound it. */
  private final SequencedMap<Long, Relation.View> byTicket = new LinkedHashMap<>();

  void write(WireWriter out) {
    out.writeMap(byTicket, (ticket, to) -> to.writeLong(ticket), DefinitionCodec::writeRelation);
  }

  void read(WireReader in) {
    byTicket.putAll(
        in.readMap(
            WireReader::readLong, from -> (Relation.View) DefinitionCodec.readRelation(from)));
  }

  Map<Long, Relation.View> all() {
    return Collections.unmodifiableMap(new LinkedHashMap<>(byTicket));
  }

  void add(long ticket, Relation.View view) {
    byTicket.put(ticket, view);
  }

  boolean has(long ticket) {
    return byTicket.containsKey(ticket);
  }

  void giveUp(long ticket) {
    byTicket.remove(ticket);
  }

  /** Gives up the one for a view that a later statement has defined. */
  void supersede(String name) {
    byTicket.values().removeIf(view -> view.name().equals(name));
  }

  /** A text goes by names, so it must not outlast a relation that it names. */
  void giveUpAllThatNeed(Relation relation) {
    supersede(relation.name());
    byTicket
        .values()
        .removeIf(view ->
            view.plainViews().contains(relation.id())
                || view.text().inputs().stream()
                    .anyMatch(input -> input.name().equals(relation.name())));
  }
}
