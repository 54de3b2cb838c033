package dev.dunlin.serve.system;

import static dev.dunlin.serve.system.Describing.CATALOG_SCHEMA_OID;
import static dev.dunlin.serve.system.Describing.OWNER;
import static dev.dunlin.serve.system.Describing.OWNER_OID;

import dev.dunlin.core.Field;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.wire.PgType;
import dev.dunlin.sql.syntax.Names;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;

/** The rows of {@code pg_catalog}. Its other relations list things that we have none of. */
record PgTables(PostgresCatalog of, CatalogRows rows) {

  private static final int DATABASE_OID = 5;
  private static final int TABLESPACE_OID = 1663;
  private static final int UTF8_ENCODING = 6;

  void fill(String name) {
    switch (name) {
      case "pg_namespace" ->
          of.names()
              .all()
              .forEach(schema ->
                  rows.add()
                      .set("oid", schema.oid())
                      .set("nspname", schema.name())
                      .set("nspowner", OWNER_OID)
                      .set("nspacl", new DumpedGrants(of).onSchema(schema.name())));
      case "pg_proc" -> new DumpedFunctions(of).fill(rows);
      case "pg_language" -> new DumpedFunctions(of).fillLanguages(rows);
      case "pg_class" -> classes();
      case "pg_statio_all_tables" ->
          of.relations(Relation.Kind.TABLE)
              .forEach(table ->
                  rows.add()
                      .set("relid", Describing.oid(table))
                      .set("schemaname", of.names().schemaOf(table))
                      .set("relname", of.names().bare(table.name())));
      case "pg_sequence" ->
          SequenceListing.allOf(of.catalog()).forEach(sequence -> sequence.addTo(rows));
      case "pg_description" -> new PgDescriptions(of).fillComments(rows);
      case "pg_rewrite" -> new PgDescriptions(of).fillRules(rows);
      case "pg_depend" -> new PgDescriptions(of).fillDependencies(rows);
      case "pg_stat_activity" -> of.backends().fill(rows);
      case "pg_attribute" -> attributes();
      case "pg_attrdef" -> of.relations(Relation.Kind.TABLE).forEach(this::defaults);
      case "pg_index" -> {
        of.keyed().forEach(this::index);
        of.indexes().forEach(index -> index.addTo(rows));
      }
      case "pg_constraint" -> {
        of.keyed()
            .forEach(table ->
                constraint(
                        Describing.constraintOid(table),
                        of.names().bare(Describing.keyName(table)),
                        "p",
                        table)
                    .set("conindid", Describing.indexOid(table))
                    .set("conkey", keyNumbers(table)));
        of.checks().forEach((oid, check) -> constraint(oid, check.name(), "c", check.table()));
      }
      case "pg_type" -> Arrays.stream(PgType.values()).forEach(this::type);
      case "pg_am" -> {
        rows.add()
            .set("oid", IndexListing.BTREE_METHOD_OID)
            .set("amname", "btree")
            .set("amtype", "i");
        rows.add()
            .set("oid", IndexListing.HASH_METHOD_OID)
            .set("amname", "hash")
            .set("amtype", "i");
      }
      case "pg_database" ->
          rows.add()
              .set("oid", DATABASE_OID)
              .set("datname", of.login().database())
              .set("datdba", OWNER_OID)
              .set("encoding", UTF8_ENCODING)
              .set("datlocprovider", "c")
              .set("datcollate", "C")
              .set("datctype", "C.UTF-8")
              .set("datconnlimit", -1)
              .set("dattablespace", TABLESPACE_OID)
              .flag("datallowconn");
      case "pg_tablespace" ->
          rows.add()
              .set("oid", TABLESPACE_OID)
              .set("spcname", "pg_default")
              .set("spcowner", OWNER_OID);
      case "pg_get_keywords" ->
          Names.RESERVED.forEach(word -> rows.add().set("word", word).set("catcode", "R"));
      case "pg_roles" -> new PgRoles(of).fillRoles(rows);
      case "pg_auth_members" -> new PgRoles(of).fillMembers(rows);
      case "pg_db_role_setting" -> new PgRoles(of).fillSettings(rows);
      case "pg_default_acl" -> new PgRoles(of).fillDefaultGrants(rows);
      case "pg_user" -> rows.add().set("usesysid", OWNER_OID).set("usename", OWNER);
      case "pg_settings" ->
          of.session()
              .settings()
              .forEach((setting, value) ->
                  rows.add().set("name", setting).set("setting", value).set("context", "user"));
      case "pg_prepared_statements" ->
          of.session().preparedStatements().forEach(each -> rows.add().set("name", each));
      case "pg_cursors" -> of.session().cursors().forEach(each -> rows.add().set("name", each));
      case "pg_timezone_names" ->
          ZoneId.getAvailableZoneIds().stream()
              .sorted()
              .forEach(zone -> rows.add().set("name", zone));
      case "pg_tables" ->
          of.relations(Relation.Kind.TABLE)
              .forEach(table ->
                  listed("table", table).set("hasindexes", Describing.hasPrimaryKey(table)));
      case "pg_views" ->
          of.relations(Relation.Kind.VIEW)
              .forEach(view -> listed("view", view).set("definition", of.names().definition(view)));
      case "pg_matviews" ->
          of.relations(Relation.Kind.MATERIALIZED_VIEW)
              .forEach(view ->
                  listed("matview", view)
                      .set("definition", of.names().definition(view))
                      .flag("ispopulated"));
      case "pg_indexes" -> {
        of.keyed()
            .forEach(table ->
                listIndex(
                    table,
                    Describing.keyName(table),
                    Describing.indexDefinition(table, of.names())));
        of.indexes()
            .forEach(index ->
                listIndex(index.on(), index.relation().name(), index.definition(0, of.names())));
      }
      default -> {}
    }
  }

  private void listIndex(Relation on, String name, String definition) {
    rows.add()
        .set("schemaname", of.names().schemaOf(on))
        .set("tablename", of.names().bare(on.name()))
        .set("indexname", of.names().bare(name))
        .set("indexdef", definition);
  }

  private CatalogRows listed(String kind, Relation relation) {
    return rows.add()
        .set("schemaname", of.names().schemaOf(relation))
        .set(kind + "name", of.names().bare(relation.name()))
        .set(kind + "owner", OWNER);
  }

  private void classes() {
    List<IndexListing> indexes = of.indexes();
    for (Relation relation : of.catalog().relations()) {
      List<String> options = Describing.options(relation);
      String kind =
          switch (relation.kind()) {
            case TABLE -> "r";
            case MATERIALIZED_VIEW -> "m";
            case VIEW -> "v";
            case INDEX, FUNCTION ->
                throw new IllegalStateException(relation.kind() + " is listed apart");
          };
      addClass(Describing.oid(relation), relation.name(), kind, relation.fields().size())
          .set(
              "relhasindex",
              Describing.hasPrimaryKey(relation)
                  || indexes.stream().anyMatch(index -> index.on().id().equals(relation.id())))
          .set("relchecks", Describing.checks(relation).size())
          .set("relacl", new DumpedGrants(of).onRelation(relation))
          .set("reloptions", options.isEmpty() ? null : options);
    }
    for (Relation table : of.keyed()) {
      addClass(Describing.indexOid(table), Describing.keyName(table), "i", keyNumbers(table).size())
          .set("relam", IndexListing.HASH_METHOD_OID);
    }
    SequenceListing.allOf(of.catalog())
        .forEach(sequence ->
            addClass(sequence.oid(), sequence.fullName(), "S", 0)
                .set("relacl", new DumpedGrants(of).onSequenceOf(sequence.table())));
    for (IndexListing index : indexes) {
      addClass(
              Describing.oid(index.relation()), index.relation().name(), "i", index.fields().size())
          .set("relam", index.methodOid());
    }
  }

  /** A count of -1 rows means that it is not known. */
  private CatalogRows addClass(long oid, String name, String kind, int width) {
    return rows.add()
        .set("oid", oid)
        .set("relname", of.names().bare(name))
        .set("relnamespace", of.names().oidHolding(name))
        .set("relowner", OWNER_OID)
        .set("relkind", kind)
        .set("relnatts", width)
        .set("relpersistence", "p")
        .set("relreplident", "d")
        .set("reltuples", "-1")
        .flag("relispopulated");
  }

  private void attributes() {
    for (IndexListing index : of.indexes()) {
      for (int c = 0; c < index.fields().size(); c++) {
        attribute(Describing.oid(index.relation()), c, index.fields().get(c));
      }
    }
    for (Relation relation : of.catalog().relations()) {
      for (int c = 0; c < relation.fields().size(); c++) {
        Field field = relation.fields().get(c);
        attribute(Describing.oid(relation), c, field)
            .set("attnotnull", !field.nullable())
            .set(
                "attidentity",
                Describing.generation(relation, c)
                    .map(how -> how.equals("ALWAYS") ? "a" : "d")
                    .orElse(""))
            .set("atthasdef", Describing.defaultText(relation, c, of.names()) != null);
      }
    }
    for (Relation table : of.keyed()) {
      List<Integer> key = table.key().orElseThrow();
      for (int c = 0; c < key.size(); c++) {
        attribute(Describing.indexOid(table), c, table.fields().get(key.get(c)));
      }
    }
  }

  private CatalogRows attribute(long relation, int place, Field field) {
    return rows.add()
        .set("attrelid", relation)
        .set("attname", field.name())
        .set("attnum", place + 1)
        .set("attisdropped", field.isDropped())
        .set("atttypid", field.isDropped() ? 0 : PgType.oidOf(field.type()))
        .set("attlen", PgType.of(field.type()).length())
        .set("atttypmod", PgType.modifier(field.type()))
        .set("attstorage", "p")
        .set("attstattarget", -1)
        .flag("attislocal");
  }

  private void defaults(Relation table) {
    for (int c = 0; c < table.fields().size(); c++) {
      String text = Describing.defaultText(table, c, of.names());
      if (text != null) {
        rows.add()
            .set("oid", Describing.defaultOid(table, c))
            .set("adrelid", Describing.oid(table))
            .set("adnum", c + 1)
            .set("adbin", text);
      }
    }
  }

  private void index(Relation table) {
    List<Long> key = keyNumbers(table);
    rows.add()
        .set("indexrelid", Describing.indexOid(table))
        .set("indrelid", Describing.oid(table))
        .set("indnatts", key.size())
        .set("indnkeyatts", key.size())
        .set("indkey", key)
        .flag(
            "indisunique", "indisprimary", "indimmediate", "indisvalid", "indisready", "indislive");
  }

  private CatalogRows constraint(long oid, String name, String kind, Relation table) {
    return rows.add()
        .set("oid", oid)
        .set("conname", name)
        .set("connamespace", of.names().oidHolding(table.name()))
        .set("contype", kind)
        .set("conrelid", Describing.oid(table))
        .flag("convalidated", "conislocal");
  }

  private void type(PgType type) {
    addType(type.oid(), type.catalogName(), type.length(), type.category())
        .set("typarray", type.arrayOid())
        .set("typinput", type.catalogName() + "in");
    addType(type.arrayOid(), "_" + type.catalogName(), -1, "A")
        .set("typelem", type.oid())
        .set("typinput", "array_in");
  }

  private CatalogRows addType(int oid, String name, int length, String category) {
    return rows.add()
        .set("oid", oid)
        .set("typname", name)
        .set("typnamespace", CATALOG_SCHEMA_OID)
        .set("typowner", OWNER_OID)
        .set("typlen", length)
        .set("typtype", "b")
        .set("typstorage", "p")
        .set("typcategory", category)
        .set("typdelim", ",")
        .set("typtypmod", -1)
        .flag("typisdefined");
  }

  private static List<Long> keyNumbers(Relation table) {
    return table.key().orElseThrow().stream().map(column -> column + 1L).toList();
  }
}
