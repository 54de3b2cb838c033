package dev.dunlin.connect.upstream;

import dev.dunlin.core.SqlException;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.rows.json.JsonRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * How the database's table was defined when the source's table was last known to follow it. Some
 * statements change rows and send no event, and only a comparison with this shows them. It is
 * stored as JSON in the source's options, so its components keep their names.
 *
 * @param files for the table and each partition, by oid: see {@link UpstreamTable.Member#file}
 * @param links for each partition, by oid: see {@link UpstreamTable.Member#linkedBy}
 * @param stamps for each publication, by name: see {@link UpstreamTable.Publication#stamp}
 * @param otherKeys see {@link UpstreamTable#otherKeys}
 * @param truncatedBy the transaction of the last truncate that the source has applied, or 0
 * @param definitions as {@code files}: see {@link UpstreamTable.Member#changedBy}. Baselines before
 *     format 8 lack it
 */
public record TableBaseline(
    long oid,
    boolean isPartitioned,
    Map<Long, Long> files,
    Map<String, Column> columns,
    long namedBy,
    Map<Long, Long> links,
    Map<String, String> stamps,
    List<String> otherKeys,
    long truncatedBy,
    @Nullable Map<Long, Long> definitions) {
  /**
   * See {@link UpstreamTable.Column}.
   *
   * @param place that of the local column which follows it. Baselines before format 8 lack it
   */
  public record Column(
      int number,
      long changedBy,
      boolean isFollowed,
      List<String> labels,
      @Nullable Integer place) {}

  public static TableBaseline of(UpstreamTable upstream, Relation.Table local) {
    Map<Long, Long> files = new TreeMap<>();
    upstream.members().forEach(member -> files.put(member.oid(), member.file()));
    Map<String, Column> columns = new TreeMap<>();
    for (UpstreamTable.Column column : upstream.columns()) {
      OptionalInt place = column.placeIn(local);
      columns.put(
          column.name(),
          new Column(
              column.number(),
              column.changedBy(),
              place.isPresent(),
              column.labels(),
              place.isPresent() ? place.getAsInt() : null));
    }
    Map<Long, Long> links = new TreeMap<>();
    upstream.members().forEach(member -> links.put(member.oid(), member.linkedBy()));
    Map<Long, Long> definitions = new TreeMap<>();
    upstream.members().forEach(member -> definitions.put(member.oid(), member.changedBy()));
    Map<String, String> stamps = new TreeMap<>();
    upstream.publications().forEach(each -> stamps.put(each.name(), each.stamp()));
    return new TableBaseline(
        upstream.oid(),
        upstream.isPartitioned(),
        files,
        columns,
        upstream.namedBy(),
        links,
        stamps,
        upstream.otherKeys(),
        0,
        definitions);
  }

  public static Optional<TableBaseline> of(Connector source) {
    return source.option(Option.TABLE_BASELINE).map(TableBaseline::parse);
  }

  public static TableBaseline parse(String text) {
    return JsonMapper.shared().readValue(text, TableBaseline.class);
  }

  public String text() {
    return JsonMapper.shared().writeValueAsString(this);
  }

  /** Whether the database has no column for the local one with this name. */
  public boolean lacks(String localName) {
    return columns.keySet().stream().noneMatch(name -> UpstreamTable.isNamed(name, localName));
  }

  /** The catalog has only the low 32 bits of a transaction's id. */
  public TableBaseline afterTruncate(long transaction) {
    return new TableBaseline(
        oid,
        isPartitioned,
        files,
        columns,
        namedBy,
        links,
        stamps,
        otherKeys,
        Integer.toUnsignedLong((int) transaction),
        definitions);
  }

  /** What has happened since that may have changed rows with no event. */
  public List<Finding> unsentChanges(UpstreamTable now, Relation.Table local) {
    if (now.oid() != oid) {
      return List.of(
          Check.DATABASE.found(
              now.name() + " is another table than the one that was followed",
              "No event has deleted the old one's rows."));
    }
    List<Finding> findings = new ArrayList<>();
    List<UpstreamTable.Member> rewritten =
        now.members().stream()
            // A partition's first file has the number of its oid.
            .filter(member -> member.file() != 0)
            .filter(member -> files.getOrDefault(member.oid(), member.oid()) != member.file())
            .toList();
    for (UpstreamTable.Column column : now.columnsFollowedBy(local)) {
      whyValuesDiffer(column, !rewritten.isEmpty(), local)
          .map(why ->
              Check.COLUMNS.found(
                  "the column \"%s\" of %s %s".formatted(column.name(), now.name(), why),
                  "No event has the values of the rows that were there."))
          .ifPresent(findings::add);
    }
    List<String> names = now.columns().stream().map(UpstreamTable.Column::name).toList();
    columns.forEach((name, old) -> {
      if (old.isFollowed() && !names.contains(name)) {
        findings.add(
            Check.COLUMNS.found(
                "the column \"%s\" of %s was dropped or renamed".formatted(name, now.name()),
                "No event has its values any more."));
      }
    });
    whyEventsMayLack(now)
        .map(why -> Check.PUBLICATION.found(why, "Changes of that time may not have been sent."))
        .ifPresent(findings::add);
    if (isPartitioned) {
      whyPartitionsDiffer(now, rewritten)
          .map(why -> Check.PARTITIONS.found(why, "PostgreSQL sends no event for its rows."))
          .ifPresent(findings::add);
    }
    return findings;
  }

  /**
   * Under another replica identity, a change of key does not name the old row. Only Debezium needs
   * this check: PostgreSQL's own stream tells each change of the identity.
   */
  public Optional<Finding> passingIdentity(UpstreamTable now) {
    return now.otherKeys().equals(otherKeys)
        ? Optional.empty()
        : Optional.of(
            Check.REPLICA_IDENTITY.found(
                "a unique index of %s was made, changed or dropped, and may have been its replica identity for a while"
                    .formatted(now.name()),
                "If so, rows that left their keys then are still here."));
  }

  /**
   * Whether the table or a partition was altered, and kept its file. That is the only trace of an
   * index that was made, used as the replica identity and dropped, but a mere GRANT leaves it too.
   */
  public boolean wasRedefined(UpstreamTable now) {
    Map<Long, Long> old = definitions == null ? Map.of() : definitions;
    return now.members().stream()
        .filter(member -> files.getOrDefault(member.oid(), -1L) == member.file())
        .anyMatch(
            member -> old.getOrDefault(member.oid(), member.changedBy()) != member.changedBy());
  }

  /** The columns whose names have gone to other local ones, by renames or a drop. */
  public List<Finding> movedColumns(UpstreamTable now, Relation.Table local) {
    return now.columnsFollowedBy(local).stream()
        .filter(column -> {
          Column old = columns.get(column.name());
          return old != null
              && old.place() != null
              && old.place() != column.placeIn(local).orElseThrow();
        })
        .map(column ->
            Check.COLUMNS.found(
                "the column \"%s\" of %s now fills another column here than it did"
                    .formatted(column.name(), now.name()),
                "The rows that were here have that one's values."))
        .toList();
  }

  /** The baseline to keep if {@link #unsentChanges} finds nothing, unless this one still holds. */
  public Optional<TableBaseline> next(UpstreamTable now, Relation.Table local) {
    return Optional.of(of(now, local).afterTruncate(truncatedBy)).filter(next -> !equals(next));
  }

  private Optional<String> whyValuesDiffer(
      UpstreamTable.Column column, boolean isRewritten, Relation.Table local) {
    Column old = columns.get(column.name());
    if (old == null) {
      return isRewritten || !hasSameFill(column, local)
          ? Optional.of("was added with other values than it has here")
          : Optional.empty();
    }
    if (!old.isFollowed()) {
      return Optional.of("is older than the one here");
    }
    if (old.number() != column.number()) {
      return Optional.of("was replaced by another");
    }
    if (!column.labels().containsAll(old.labels())) {
      return Optional.of("has a label that was renamed");
    }
    // VACUUM FULL and TRUNCATE give a table another file too, but leave its columns alone.
    return isRewritten && old.changedBy() != column.changedBy()
        ? Optional.of("was altered, and the table rewritten")
        : Optional.empty();
  }

  /** A statement and its undoing can both fall between two checks, but leave these traces. */
  private Optional<String> whyEventsMayLack(UpstreamTable now) {
    if (now.namedBy() != namedBy) {
      return Optional.of("the name, schema or owner of %s was changed".formatted(now.name()));
    }
    return now.publications().stream()
        .filter(each -> !stamps.getOrDefault(each.name(), each.stamp()).equals(each.stamp()))
        .findFirst()
        .map(each ->
            "the publication %s was altered, or has taken %s in again"
                .formatted(each.name(), now.name()));
  }

  private Optional<String> whyPartitionsDiffer(
      UpstreamTable now, List<UpstreamTable.Member> rewritten) {
    List<Long> oids = now.members().stream().map(UpstreamTable.Member::oid).toList();
    if (!oids.containsAll(files.keySet())
        || now.members().stream()
            .anyMatch(member ->
                links.getOrDefault(member.oid(), member.linkedBy()) != member.linkedBy())) {
      return Optional.of("a partition of %s was dropped or detached".formatted(now.name()));
    }
    return now.members().stream()
        .filter(member -> member.wasAttachedWithRows() && !files.containsKey(member.oid()))
        .map(member -> "the partition %s was attached, and has rows".formatted(member.name()))
        .findFirst()
        .or(() ->
            rewritten.stream()
                .filter(member -> member.changedBy() != truncatedBy)
                .map(member ->
                    "the partition %s was truncated or rewritten".formatted(member.name()))
                .findFirst());
  }

  private static boolean hasSameFill(UpstreamTable.Column column, Relation.Table local) {
    int place = column.placeIn(local).orElseThrow();
    List<Expr.Literal> fills = local.options().fills();
    int added = place - (local.fields().size() - fills.size());
    Object fill = added < 0 ? null : fills.get(added).cell();
    String text = column.fill();
    if (fill == null || text == null) {
      return fill == null && text == null;
    }
    JsonRow row = new JsonRow(local.fields());
    row.set(place, JsonToken.VALUE_STRING, text);
    try {
      return fill.equals(row.cell(place, (_, _, given) -> given));
    } catch (SqlException _) {
      return false;
    }
  }
}
