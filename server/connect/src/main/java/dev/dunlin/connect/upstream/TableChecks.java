package dev.dunlin.connect.upstream;

import dev.dunlin.plan.Relation;
import dev.dunlin.rows.json.FieldNames;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Says why logical replication would not tell all changes of a table, as it is defined now. */
public final class TableChecks {
  private TableChecks() {}

  /** {@code publication} is the one that is read, if that is known. */
  public static List<Finding> of(
      UpstreamTable upstream, Relation.Table local, Optional<String> publication) {
    List<Finding> findings = new ArrayList<>();
    checkKey(upstream, local, findings);
    upstream.members().stream()
        .filter(member -> !List.of("full", "key").contains(member.identity()))
        .findFirst()
        .ifPresent(member ->
            findings.add(
                Check.REPLICA_IDENTITY.found(
                    "PostgreSQL does not send the key of a row that leaves " + member.name(),
                    "Run ALTER TABLE %s REPLICA IDENTITY DEFAULT there, with a plain primary key, or else FULL."
                        .formatted(member.name()))));
    checkPublication(upstream, local, publication, findings);
    checkAllRowsAreLogged(upstream, findings);
    return findings;
  }

  /** For a reader that knows an array which an update has left alone only in {@code toldTypes}. */
  public static Optional<Finding> ofArrays(
      UpstreamTable upstream, Relation.Table local, Set<String> toldTypes) {
    return upstream.columnsFollowedBy(local).stream()
        .filter(column -> column.isArray() && !toldTypes.contains(column.type()))
        .findFirst()
        .flatMap(array ->
            upstream.members().stream()
                .filter(member -> !member.identity().equals("full"))
                .findFirst()
                .map(member ->
                    Check.ARRAYS.found(
                        "PostgreSQL leaves a large array, such as \"%s\" may be, out of an update that does not change it"
                            .formatted(array.name()),
                        "Run ALTER TABLE %s REPLICA IDENTITY FULL there."
                            .formatted(member.name()))));
  }

  private static void checkKey(
      UpstreamTable upstream, Relation.Table local, List<Finding> findings) {
    List<String> localKey =
        local.primaryKey().stream().map(c -> local.fields().get(c).name()).toList();
    if (!folded(upstream.key()).equals(folded(localKey))) {
      findings.add(
          Check.KEY.found(
              "the primary key of %s is %s, and that of \"%s\" is %s"
                  .formatted(upstream.name(), shown(upstream.key()), local.name(), shown(localKey)),
              "Give both tables the same one."));
    } else if (upstream.isKeyDeferrable()) {
      findings.add(
          Check.KEY.found(
              "the primary key of %s is deferrable, so a delete does not say which of two rows with one key has gone"
                  .formatted(upstream.name()),
              "Give it a plain primary key."));
    }
  }

  private static void checkPublication(
      UpstreamTable upstream, Relation.Table local, Optional<String> name, List<Finding> findings) {
    List<UpstreamTable.Publication> candidates =
        upstream.publications().stream()
            .filter(each -> name.orElse(each.name()).equals(each.name()))
            .toList();
    String sqlName = name.map(Names::quoteIfNeeded).orElse("...");
    if (candidates.isEmpty()) {
      findings.add(
          Check.PUBLICATION.found(
              "the changes of %s are not published under its name".formatted(upstream.name()),
              "Once it has a replica identity, run ALTER PUBLICATION %s ADD TABLE %s there%s, and have its rows read again."
                  .formatted(
                      sqlName,
                      upstream.name(),
                      upstream.isPartitioned()
                          ? ", set publish_via_partition_root on the publication"
                          : "")));
    } else if (candidates.stream().noneMatch(UpstreamTable.Publication::sendsAll)) {
      findings.add(
          Check.PUBLICATION.found(
              "the publication leaves out some changes of " + upstream.name(),
              "Have it publish inserts, updates, deletes and truncates, with no row filter."));
    }
    for (UpstreamTable.Column column : upstream.columnsFollowedBy(local)) {
      boolean isSent =
          candidates.isEmpty()
              ? !column.isGenerated()
              : candidates.stream().anyMatch(each -> each.columns().contains(column.name()));
      if (!isSent) {
        findings.add(
            Check.COLUMNS.found(
                "PostgreSQL does not send the column \"%s\" of %s"
                    .formatted(column.name(), upstream.name()),
                column.isGenerated()
                    ? "It is generated. Use a table that lacks it, and compute it in a view."
                    : "Add it to the publication's list of columns."));
      }
    }
  }

  private static void checkAllRowsAreLogged(UpstreamTable upstream, List<Finding> findings) {
    upstream.members().stream()
        .filter(UpstreamTable.Member::isUnlogged)
        .findFirst()
        .ifPresent(member ->
            findings.add(
                Check.PUBLICATION.found(
                    "%s is unlogged, so PostgreSQL sends none of its changes"
                        .formatted(member.name()),
                    "Run ALTER TABLE %s SET LOGGED there, and have its rows read again."
                        .formatted(member.name()))));
    if (upstream.hasChildTables()) {
      findings.add(
          Check.PUBLICATION.found(
              "other tables inherit from %s, and their changes are not sent under its name"
                  .formatted(upstream.name()),
              "Make them its partitions, or have them inherit no longer."));
    }
  }

  private static Set<String> folded(List<String> names) {
    return names.stream().map(FieldNames::fold).collect(Collectors.toSet());
  }

  private static String shown(List<String> key) {
    return key.isEmpty() ? "missing" : "(" + String.join(", ", key) + ")";
  }
}
