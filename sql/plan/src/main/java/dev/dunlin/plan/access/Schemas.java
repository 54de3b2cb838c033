package dev.dunlin.plan.access;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * The schemas other than {@code public}, by name. The catalog knows a relation by its <em>full
 * name</em>: {@code risk.payments} in such a schema, and just {@code payments} in {@code public}.
 *
 * <p>A name in {@code public} may have a dot too, but never after the name of a schema that exists
 * or has existed. So a relation that loses a race with DROP SCHEMA cannot end up in {@code public}.
 */
public record Schemas(SortedMap<String, Schema> byName, SortedSet<String> dropped, int lastId) {
  public static final String PUBLIC = "public";
  public static final Schemas NONE =
      new Schemas(Collections.emptySortedMap(), Collections.emptySortedSet(), 0);

  private static final int COUNT_MAX = 10_000;

  public static String fullName(String schema, String relation) {
    return schema.equals(PUBLIC) ? relation : schema + "." + relation;
  }

  public static SqlException missing(String schema) {
    return new SqlException("3F000", "schema \"%s\" does not exist".formatted(schema));
  }

  public boolean has(String schema) {
    return schema.equals(PUBLIC) || byName.containsKey(schema);
  }

  /** Empty for {@code public}. */
  public Optional<Schema> holding(String fullName) {
    return byName.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(byName.get(prefixOf(fullName)));
  }

  /** Whether a user may use the schema that a relation is in. */
  public boolean letUse(User user, String fullName) {
    return holding(fullName).map(schema -> schema.letsUse(user)).orElse(true);
  }

  public String schemaOf(String fullName) {
    return holding(fullName).map(Schema::name).orElse(PUBLIC);
  }

  /** A relation's name without its schema. */
  public String bareName(String fullName) {
    return fullName.substring(
        holding(fullName).map(schema -> schema.name().length() + 1).orElse(0));
  }

  public void checkIsNotInDropped(String fullName) {
    if (dropped.contains(prefixOf(fullName))) {
      throw missing(prefixOf(fullName));
    }
  }

  Schemas creating(String name, long owner) {
    if (isReserved(name)) {
      throw new SqlException("42939", "unacceptable schema name \"%s\"".formatted(name));
    }
    if (name.contains(".")) {
      throw SqlException.notSupported("a dot in the name of a schema");
    }
    if (has(name)) {
      throw new SqlException("42P06", "schema \"%s\" already exists".formatted(name));
    }
    if (byName.size() >= COUNT_MAX) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED, "a cluster may have at most " + COUNT_MAX + " schemas");
    }
    Schemas next = new Schemas(new TreeMap<>(byName), new TreeSet<>(dropped), lastId + 1);
    next.byName.put(name, new Schema(next.lastId, name, owner, List.of(), List.of()));
    next.dropped.remove(name);
    return next;
  }

  Schemas dropping(String name) {
    Schemas next = new Schemas(new TreeMap<>(byName), new TreeSet<>(dropped), lastId);
    next.byName.remove(name);
    next.dropped.add(name);
    return next;
  }

  Schemas changed(UnaryOperator<Schema> change) {
    SortedMap<String, Schema> next = new TreeMap<>(byName);
    next.replaceAll((_, schema) -> change.apply(schema));
    return new Schemas(next, dropped, lastId);
  }

  private static String prefixOf(String fullName) {
    return fullName.substring(0, Math.max(0, fullName.indexOf('.')));
  }

  void write(WireWriter out) {
    out.writeMap(byName, (name, to) -> to.writeString(name), Schema::write);
    out.writeList(dropped, (name, to) -> to.writeString(name)).writeInt(lastId);
  }

  static Schemas read(WireReader in) {
    return new Schemas(
        new TreeMap<>(in.readMap(WireReader::readString, Schema::read)),
        new TreeSet<>(in.readList(WireReader::readString)),
        in.readInt());
  }

  /** Whether a schema of this name is the system's, and so has no relation of a user. */
  public static boolean isReserved(String name) {
    return name.startsWith("pg_") || List.of("information_schema", "dunlin").contains(name);
  }
}
