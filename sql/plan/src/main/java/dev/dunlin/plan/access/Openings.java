package dev.dunlin.plan.access;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The positions at which the way to one relation was last opened. No grant on it counts from
 * earlier. See {@link OpenedRelations}.
 *
 * @param byUser by id. The entry of {@link Access#PUBLIC} is for all who have none of their own
 */
public record Openings(SortedMap<Long, Long> byUser) {
  static final Openings NONE = new Openings(Collections.emptySortedMap());

  long of(long user) {
    return byUser.getOrDefault(user, byUser.getOrDefault(Access.PUBLIC, 0L));
  }

  void write(WireWriter out) {
    out.writeMap(byUser, (id, to) -> to.writeLong(id), (position, to) -> to.writeLong(position));
  }

  static Openings read(WireReader in) {
    return new Openings(new TreeMap<>(in.readMap(WireReader::readLong, WireReader::readLong)));
  }
}
