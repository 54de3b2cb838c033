package dev.dunlin.serve.system;

import dev.dunlin.core.Lists;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Comments;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The comments, and what views depend on: the rows of the catalog that are about other rows. */
record PgDescriptions(PostgresCatalog of) {
  void fillComments(CatalogRows rows) {
    comments()
        .texts()
        .forEach((subject, text) -> {
          Optional<Long> oid =
              subject.isSchema()
                  ? Optional.of(of.names().oid(subject.name()))
                  : of.withIndexes()
                      .find(subject.name())
                      .filter(relation -> hasPart(relation, subject.part()))
                      .map(Describing::oid);
          oid.ifPresent(found ->
              rows.add()
                  .set("objoid", found)
                  .set(
                      "classoid",
                      References.systemOid(subject.isSchema() ? "pg_namespace" : "pg_class"))
                  .set("objsubid", Math.max(0, subject.part()))
                  .set("description", text));
        });
  }

  /** On a schema or a relation, or with a number from 1 on a column. */
  @Nullable String comment(long oid, int column) {
    return Describing.id(oid)
        .flatMap(of.withIndexes()::find)
        .filter(relation -> Describing.oid(relation) == oid && hasPart(relation, column))
        .flatMap(relation -> comments().on(relation.name(), column))
        .or(() ->
            of.names().ofUsers().stream()
                .filter(schema -> schema.oid() == oid)
                .findAny()
                .flatMap(schema -> comments().on(schema.name(), Comments.Subject.SCHEMA)))
        .orElse(null);
  }

  /** In PostgreSQL, a view's query is a rule, and it is that which depends on the inputs. */
  void fillRules(CatalogRows rows) {
    for (Relation view : views()) {
      rows.add()
          .set("oid", ruleOid(view))
          .set("rulename", "_RETURN")
          .set("ev_class", Describing.oid(view))
          .set("ev_type", "1")
          .set("ev_enabled", "O")
          .flag("is_instead");
    }
  }

  void fillDependencies(CatalogRows rows) {
    SequenceListing.allOf(of.catalog()).forEach(sequence -> sequence.addOwnerTo(rows));
    new DumpedFunctions(of).fillDependencies(rows);
    for (Relation view : views()) {
      depends("pg_rewrite", ruleOid(view), "pg_class", Describing.oid(view), "i", rows);
      addInputs(view, "pg_rewrite", ruleOid(view), rows);
    }
  }

  /** What a view's rule or a function depends on. A dump writes those first. */
  void addInputs(Relation reader, String catalog, long oid, CatalogRows rows) {
    boolean needsKeys = of.dump().filter(dump -> dump.needsPrimaryKeys(reader)).isPresent();
    for (Relation.PlainView.Input named : Readers.inputsOf(reader)) {
      Relation input = of.withIndexes().find(named.name()).orElse(null);
      if (input == null) {
        continue;
      }
      if (input.kind() != Relation.Kind.FUNCTION) {
        depends(catalog, oid, "pg_class", Describing.oid(input), "n", rows);
      } else if (of.dump().isPresent()) {
        depends(catalog, oid, "pg_proc", Describing.oid(input), "n", rows);
      }
      if (needsKeys && Describing.hasPrimaryKey(input)) {
        depends(catalog, oid, "pg_constraint", Describing.constraintOid(input), "n", rows);
      }
    }
  }

  private static void depends(
      String catalog, long oid, String otherCatalog, long other, String how, CatalogRows rows) {
    rows.add()
        .set("classid", References.systemOid(catalog))
        .set("objid", oid)
        .set("refclassid", References.systemOid(otherCatalog))
        .set("refobjid", other)
        .set("deptype", how);
  }

  /** A view has no key's index, so that OID is free. */
  private static long ruleOid(Relation view) {
    return Describing.indexOid(view);
  }

  private List<Relation> views() {
    return Lists.concat(
        of.relations(Relation.Kind.VIEW), of.relations(Relation.Kind.MATERIALIZED_VIEW));
  }

  private static boolean hasPart(Relation relation, int part) {
    return part == Comments.Subject.RELATION
        || DroppedColumns.livePlaces(relation.fields()).contains(part - 1);
  }

  private Comments comments() {
    return of.catalog().access().comments();
  }
}
