package dev.dunlin.plan.access;

import dev.dunlin.core.Lists;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * What administrators have set for roles and views, other than grants. Immutable.
 *
 * @param limits by a role's id
 * @param protectedViews the names of the views that are never suspended for a share
 */
public record Policies(
    SortedMap<Long, Map<Limit, Long>> limits,
    SortedSet<String> protectedViews,
    List<DefaultGrant> defaults) {
  static final Policies NONE =
      new Policies(Collections.emptySortedMap(), Collections.emptySortedSet(), List.of());

  /**
   * One privilege that is granted on each table or view that a role or one of its members creates.
   *
   * @param schema where the relation is created, or {@link #ANY_SCHEMA}
   */
  public record DefaultGrant(long creator, String schema, long grantee, Privilege privilege) {
    public static final String ANY_SCHEMA = "";
  }

  public OptionalLong limit(long role, Limit limit) {
    Long value = limits.getOrDefault(role, Map.of()).get(limit);
    return value == null ? OptionalLong.empty() : OptionalLong.of(value);
  }

  /** By id, the values of a limit for the user and for those of its roles that have one. */
  public SortedMap<Long, Long> limitsOn(User user, Limit limit) {
    SortedMap<Long, Long> found = new TreeMap<>();
    user.ids().forEach(id -> limit(id, limit).ifPresent(value -> found.put(id, value)));
    return found;
  }

  public List<DefaultGrant> defaultsFor(User creator, String schema) {
    return defaults.stream()
        .filter(grant -> creator.isOrBelongsTo(grant.creator()))
        .filter(grant -> List.of(schema, DefaultGrant.ANY_SCHEMA).contains(grant.schema()))
        .toList();
  }

  Policies limiting(long role, Map<Limit, Long> changes) {
    Map<Limit, Long> own = new TreeMap<>(limits.getOrDefault(role, Map.of()));
    own.putAll(changes);
    own.values().removeIf(value -> value == Limit.NONE);
    SortedMap<Long, Map<Limit, Long>> next = new TreeMap<>(limits);
    next.compute(role, (_, _) -> own.isEmpty() ? null : own);
    return new Policies(next, protectedViews, defaults);
  }

  Policies protecting(String view, boolean isProtected) {
    SortedSet<String> next = new TreeSet<>(protectedViews);
    var _ = isProtected ? next.add(view) : next.remove(view);
    return new Policies(limits, next, defaults);
  }

  Policies with(DefaultGrant grant) {
    return defaults.contains(grant)
        ? this
        : new Policies(limits, protectedViews, Lists.concat(defaults, List.of(grant)));
  }

  Policies withoutDefaults(Predicate<DefaultGrant> isGone) {
    return new Policies(limits, protectedViews, defaults.stream().filter(isGone.negate()).toList());
  }

  Policies without(long role) {
    SortedMap<Long, Map<Limit, Long>> next = new TreeMap<>(limits);
    next.remove(role);
    return new Policies(next, protectedViews, defaults)
        .withoutDefaults(grant -> grant.creator() == role || grant.grantee() == role);
  }

  Policies keeping(Predicate<String> relationExists) {
    SortedSet<String> next = new TreeSet<>(protectedViews);
    return next.removeIf(relationExists.negate()) ? new Policies(limits, next, defaults) : this;
  }

  Policies renamed(String from, String to) {
    return protecting(from, false).protecting(to, protectedViews.contains(from));
  }

  void write(WireWriter out) {
    out.writeMap(limits, Access::writeId, Limit::write)
        .writeList(protectedViews, (name, to) -> to.writeString(name))
        .writeList(
            defaults,
            (grant, to) ->
                to.writeLong(grant.creator())
                    .writeString(grant.schema())
                    .writeLong(grant.grantee())
                    .writeEnum(grant.privilege()));
  }

  static Policies read(WireReader in) {
    return new Policies(
        new TreeMap<>(in.readMap(WireReader::readLong, Limit::read)),
        new TreeSet<>(in.readList(WireReader::readString)),
        in.readList(from ->
            new DefaultGrant(
                from.readLong(),
                from.readString(),
                from.readLong(),
                from.readEnum(Privilege.class))));
  }
}
