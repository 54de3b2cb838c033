package dev.dunlin.plan.access;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The roles that one user belongs to. A role is a user too, as in PostgreSQL.
 *
 * @param granted the ids of those that were granted to it
 * @param since by id, those and their own roles at any depth, with the position from which it has
 *     belonged to each without a break. No grant to a role counts for it from earlier
 * @param powers what it inherits from them
 */
public record Roles(SortedSet<Long> granted, SortedMap<Long, Long> since, Set<Power> powers) {
  static final Roles NONE =
      new Roles(Collections.emptySortedSet(), Collections.emptySortedMap(), Set.of());

  Roles changed(long role, boolean isMember) {
    SortedSet<Long> next = new TreeSet<>(granted);
    var _ = isMember ? next.add(role) : next.remove(role);
    return new Roles(next, since, powers);
  }

  /** With all that follows from the granted roles, after a change at this position. */
  Roles resolved(Access access, long version) {
    SortedMap<Long, Long> reached = new TreeMap<>();
    Set<Power> inherited = new TreeSet<>();
    Deque<Long> waiting = new ArrayDeque<>(granted);
    while (!waiting.isEmpty()) {
      User role = access.user(waiting.remove()).orElse(null);
      if (role != null && reached.put(role.id(), since.getOrDefault(role.id(), version)) == null) {
        inherited.addAll(role.powers());
        waiting.addAll(role.roles().granted());
      }
    }
    inherited.removeAll(List.of(Power.LOGIN, Power.SUPERUSER));
    SortedSet<Long> existing = new TreeSet<>(granted);
    existing.retainAll(reached.keySet());
    return new Roles(existing, reached, inherited);
  }

  Roles undated() {
    SortedMap<Long, Long> always = new TreeMap<>(since);
    always.replaceAll((_, _) -> 0L);
    return new Roles(granted, always, powers);
  }

  void write(WireWriter out) {
    out.writeList(granted, Access::writeId).writeMap(since, Access::writeId, Access::writeId);
    EnumSets.write(powers, out);
  }

  static Roles read(WireReader in) {
    return new Roles(
        new TreeSet<>(in.readList(WireReader::readLong)),
        new TreeMap<>(in.readMap(WireReader::readLong, WireReader::readLong)),
        EnumSets.read(Power.class, in));
  }
}
