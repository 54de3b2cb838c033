package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.StagedName;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Tells which {@link ViewChanges} belong to prepared commits, and so wait once they are built.
 *
 * <p>One that reads a table to which its commit adds columns is <em>isolated</em>. A rollback takes
 * those columns away, so no operator that outlives its views may read them. Hence it adds nothing
 * to older operators, and nothing else is planned until it has ended.
 */
final class PreparedBuilds {
  private record Build(StagedName holder, boolean isIsolated) {}

  private final SequencedMap<Long, Build> byTicket = new TreeMap<>();

  void add(long ticket, StagedName holder, boolean isIsolated) {
    byTicket.put(ticket, new Build(holder, isIsolated));
  }

  void remove(long ticket) {
    byTicket.remove(ticket);
  }

  boolean has(long ticket) {
    return byTicket.containsKey(ticket);
  }

  Optional<Long> ticketOf(StagedName holder) {
    return byTicket.entrySet().stream()
        .filter(entry -> entry.getValue().holder().equals(holder))
        .map(Map.Entry::getKey)
        .findAny();
  }

  boolean isAnyIsolated() {
    return byTicket.values().stream().anyMatch(Build::isIsolated);
  }

  void write(WireWriter out) {
    out.writeMap(
        byTicket,
        (ticket, to) -> to.writeLong(ticket),
        (build, to) -> build.holder().write(to.writeBoolean(build.isIsolated())));
  }

  void read(WireReader in) {
    byTicket.putAll(
        in.readMap(
            WireReader::readLong,
            from -> {
              boolean isIsolated = from.readBoolean();
              return new Build(StagedName.read(from), isIsolated);
            }));
  }
}
