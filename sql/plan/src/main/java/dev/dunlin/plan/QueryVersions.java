package dev.dunlin.plan;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** The latest query versions of one relation, oldest first. There is at least one. */
public record QueryVersions(List<Entry> entries) {

  /**
   * One query version.
   *
   * @param firstVersion the position from which it governs
   * @param sql absent once it is forgotten
   * @param confinesErrors whether a row in error is known to put no other row in doubt
   */
  public record Entry(
      int number,
      RelationId id,
      RelationId origin,
      long firstVersion,
      Optional<String> sql,
      boolean confinesErrors) {
    private static Entry of(Relation relation, long firstVersion) {
      return new Entry(
          relation.queryVersion(),
          relation.id(),
          relation.origin(),
          firstVersion,
          relation instanceof Relation.View view ? Optional.of(view.sql()) : Optional.empty(),
          relation instanceof Relation.View view
              && view.text().failedRows() != FailedRowPolicy.MAY_SPREAD);
    }

    private Entry withoutSql() {
      return new Entry(number, id, origin, firstVersion, Optional.empty(), confinesErrors);
    }
  }

  public static QueryVersions first(Relation relation, long firstVersion) {
    return new QueryVersions(List.of(Entry.of(relation, firstVersion)));
  }

  public QueryVersions then(Relation relation, long firstVersion) {
    return new QueryVersions(Lists.concat(entries, List.of(Entry.of(relation, firstVersion))));
  }

  /**
   * Without the past versions that gave way up to one position, and without the text of those that
   * did up to another.
   */
  public QueryVersions forgetting(long endedThrough, long sqlEndedThrough) {
    List<Entry> kept = new ArrayList<>();
    for (int place = 0; place < entries.size(); place++) {
      long end = end(place);
      if (end > endedThrough) {
        kept.add(end > sqlEndedThrough ? entries.get(place) : entries.get(place).withoutSql());
      }
    }
    return new QueryVersions(List.copyOf(kept));
  }

  /**
   * The position at which an entry gave way to the next. The live one's is the highest there is.
   */
  public long end(int place) {
    return place + 1 < entries.size() ? entries.get(place + 1).firstVersion() : Long.MAX_VALUE;
  }

  /** A negative number, which format 8 did not have, is that of one that confines its errors. */
  public void write(WireWriter out) {
    out.writeList(
        entries,
        (entry, to) ->
            to.writeInt(entry.confinesErrors() ? -entry.number() : entry.number())
                .writeInt(entry.id().number())
                .writeInt(entry.origin().number())
                .writeLong(entry.firstVersion())
                .writeList(entry.sql().stream().toList(), (sql, item) -> item.writeString(sql)));
  }

  public static QueryVersions read(WireReader in) {
    return new QueryVersions(
        in.readList(from -> {
          int number = from.readInt();
          return new Entry(
              Math.abs(number),
              RelationId.read(from),
              RelationId.read(from),
              from.readLong(),
              from.readList(WireReader::readString).stream().findFirst(),
              number < 0);
        }));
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

  public boolean hasOrigin(RelationId origin) {
    return entries.stream().anyMatch(entry -> entry.origin().equals(origin));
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

  /** Those that have an {@linkplain #endOf end}. */
  public List<RelationId> endedOrigins() {
    return IntStream.range(1, entries.size())
        .filter(place -> !entries.get(place - 1).origin().equals(entries.get(place).origin()))
        .mapToObj(place -> entries.get(place - 1).origin())
        .toList();
  }
}
