package dev.dunlin.serve.system;

import dev.dunlin.core.Lists;
import dev.dunlin.plan.Readers;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Schema;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.sql.PortableSql;
import dev.dunlin.sql.inspect.SystemCatalog.Reference;
import dev.dunlin.sql.query.SearchPath;
import dev.dunlin.sql.query.SystemNames;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.QualifiedText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How one session's search path shows the schemas, and the names of the relations in them. */
record Namespaces(SearchPath path) {
  /** Past those of relations. */
  private static final int FIRST_OID = 1 << 30;

  /** The system's schemas too. */
  List<Reference> all() {
    return Lists.concat(
        List.of(
            new Reference(Describing.CATALOG_SCHEMA_OID, Names.CATALOG_SCHEMA),
            new Reference(13_000, "information_schema")),
        ofUsers());
  }

  List<Reference> ofUsers() {
    return Stream.concat(Stream.of(Schemas.PUBLIC), schemas().byName().keySet().stream())
        .map(name -> new Reference(oid(name), name))
        .toList();
  }

  long oid(String schema) {
    Schema found = schemas().byName().get(schema);
    return found == null ? Describing.SCHEMA_OID : FIRST_OID + found.id();
  }

  long oidHolding(String fullName) {
    return oid(schemas().schemaOf(fullName));
  }

  String schemaOf(Relation relation) {
    return schemas().schemaOf(relation.name());
  }

  String bare(String fullName) {
    return schemas().bareName(fullName);
  }

  /** As SQL has it, with its schema. */
  String qualified(String fullName) {
    return Names.qualified(fullName, schemas());
  }

  /** As SQL has it, with its schema only if the search path would not find it. */
  String shown(String fullName) {
    return isVisible(fullName) ? Names.quoteIfNeeded(bare(fullName)) : qualified(fullName);
  }

  boolean isVisible(String fullName) {
    return path.schemas().contains(schemas().schemaOf(fullName))
        && !SystemNames.isRelation(bare(fullName))
        && path.find(List.of(bare(fullName))).map(Relation::name).orElse(fullName).equals(fullName);
  }

  /** A view's text, as it would have to be written under this search path. */
  @Nullable String definition(Relation relation) {
    return definition(relation, Optional.empty());
  }

  @Nullable String definition(Relation relation, Optional<PortableSql> dump) {
    String sql =
        switch (relation) {
          case Relation.Table _ -> null;
          case Relation.View view -> view.sql();
          case Relation.PlainView view -> view.sql();
        };
    Map<String, String> hidden = new HashMap<>();
    for (Relation.PlainView.Input input : Readers.inputsOf(relation)) {
      if (!isVisible(input.name())
          && Readers.inputNamed(List.of(input.written()), Readers.inputsOf(relation))
              .equals(Optional.of(input))) {
        hidden.put(input.written(), schemas().schemaOf(input.name()));
      }
    }
    if (sql == null) {
      return null;
    }
    UnaryOperator<String> qualify = text -> QualifiedText.of(text, hidden);
    return " %s;"
        .formatted(
            dump.map(exact -> exact.query(relation, qualify))
                .orElseGet(() -> Describing.noted(qualify.apply(sql), relation)));
  }

  private Schemas schemas() {
    return path.catalog().access().schemas();
  }
}
