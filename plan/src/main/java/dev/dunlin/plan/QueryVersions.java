package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The latest query versions of one relation, oldest first. There is at least one. */
public record QueryVersions(List<Entry> entries) {
  private static final int KEPT_MAX = 1_000;
  private static final int SQL_CHARS_MAX = 1 << 20;

  /**
   * One query version.
   *
   * @param firstVersion the position from which it governs
   * @param sql absent once the newer versions' texts have taken all the room
   */
  public record Entry(
      int number, RelationId id, RelationId origin, long firstVersion, Optional<String> sql) {
    private static Entry of(Relation relation, long firstVersion) {
      return new Entry(
          relation.queryVersion(),
          relation.id(),
          relation.origin(),
          firstVersion,
          relation instanceof Relation.View view ? Optional.of(view.sql()) : Optional.empty());
    }

    private Entry withoutSql() {
      return new Entry(number, id, origin, firstVersion, Optional.empty());
    }
  }

  public static QueryVersions first(Relation relation, long firstVersion) {
    return new QueryVersions(List.of(Entry.of(relation, firstVersion)));
  }

  public QueryVersions then(Relation relation, long firstVersion) {
    List<Entry> newestFirst = new ArrayList<>(List.of(Entry.of(relation, firstVersion)));
    long chars = 0;
    for (Entry entry : entries.reversed().subList(0, Math.min(entries.size(), KEPT_MAX - 1))) {
      chars += entry.sql().map(String::length).orElse(0);
      newestFirst.add(chars > SQL_CHARS_MAX ? entry.withoutSql() : entry);
    }
    return new QueryVersions(List.copyOf(newestFirst.reversed()));
  }

  public Entry live() {
    return entries.getLast();
  }

  /** The one that governs a position, or the oldest that is kept if they all began later. */
  public Entry at(long version) {
    int place = entries.size() - 1;
    while (place > 0 && entries.get(place).firstVersion() > version) {
      place--;
    }
    return entries.get(place);
  }

  /** Whether a query version took over from another at this position. */
  public boolean switchesAt(long version) {
    Entry entry = at(version);
    return entry.firstVersion() == version && entry.number() > 1;
  }

  /** The position at which the versions of an origin gave way to other columns, if that is kept. */
  public OptionalLong endOf(RelationId origin) {
    for (int place = entries.size() - 1; place > 0; place--) {
      if (entries.get(place - 1).origin().equals(origin)
          && !entries.get(place).origin().equals(origin)) {
        return OptionalLong.of(entries.get(place).firstVersion());
      }
    }
    return OptionalLong.empty();
  }
}
