package dev.dunlin.serve.session;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** SET and SHOW, over both the ordinary settings and those that belong to {@link Versions}. */
record SettingStatements(Session session) {
  private static final List<String> OWN_NAMES =
      List.of("last_version", "min_version", "write_id", "transaction_read_only");
  private static final Pattern OPTION = Pattern.compile("\\s*(?:-c\\s*|--)([\\w.-]+)=(\\S*)\\s*");

  void startUp(Map<String, String> parameters) {
    parameters.forEach((name, value) -> {
      switch (name.toLowerCase(Locale.ROOT)) {
        case "user", "database" -> {}
        case "options" -> applyOptions(value);

        default -> set(name.toLowerCase(Locale.ROOT), Optional.of(value), false);
      }
    });
  }

  private void applyOptions(String options) {
    Matcher option = OPTION.matcher(options.strip());
    while (option.regionStart() < option.regionEnd()) {
      if (!option.lookingAt()) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "invalid start-up options: " + options);
      }
      String name = option.group(1).replace('-', '_').toLowerCase(Locale.ROOT);
      set(name, Optional.of(option.group(2)), false);
      option.region(option.end(), option.regionEnd());
    }
  }

  void set(String name, Optional<String> value, boolean local) {
    switch (name) {
      case "min_version" -> session.versions().setMin(value);
      case "write_id" -> changeName(value);
      case "datestyle" ->
          session.settings().set(Setting.DATE_STYLE, session.pooledName().receive(value), local);
      case "role" -> {
        // Flyway names the session's own user, in case a migration has changed the role.
        if (!List.of("none", session.principal().name()).contains(value.orElse("none"))) {
          throw SqlException.notSupported("SET ROLE to another user");
        }
      }
      case "last_version" -> throw Setting.cannotChange(name);
      case "transaction_read_only" -> {
        // As in PostgreSQL, its default is off, whatever default_transaction_read_only says.
        boolean readOnly = value.filter(text -> Setting.isOn(name, text)).isPresent();
        session
            .transaction()
            .setModes(new Statement.TransactionModes(Optional.empty(), Optional.of(readOnly)));
      }
      default -> session.settings().set(Setting.named(name), value, local);
    }
  }

  void resetAll() {
    session.settings().resetAll();
    session.versions().setMin(Optional.empty());
    changeName(Optional.empty());
  }

  private void changeName(Optional<String> name) {
    session.deferred().changeName(name);
    session.pooledName().noteOwnName();
  }

  String value(String name) {
    Versions versions = session.versions();
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "last_version" -> Long.toString(versions.lastWrite());
      case "min_version" -> Long.toString(versions.floor());
      case "write_id" ->
          versions.nextWriteId().map(id -> id.producer() + ":" + id.sequence()).orElse("");
      case "transaction_read_only" -> session.transaction().isReadOnly() ? "on" : "off";
      default -> session.settings().get(Setting.named(name));
    };
  }

  Map<String, String> all() {
    Map<String, String> all = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Stream.concat(OWN_NAMES.stream(), Stream.of(Setting.values()).map(Setting::label))
        .forEach(name -> all.put(name, value(name)));
    return all;
  }

  static List<Field> fields(Statement.Show show) {
    return show
        .name()
        .map(name -> List.of(OWN_NAMES.contains(name) ? name : Setting.named(name).label()))
        .orElse(List.of("name", "setting"))
        .stream()
        .map(name -> new Field(name, Type.TEXT, false))
        .toList();
  }

  Result show(Statement.Show show) {
    BatchBuilder rows = new BatchBuilder(Field.types(fields(show)), 1);
    show.name()
        .ifPresentOrElse(
            name -> rows.add(1, value(name)),
            () -> all().forEach((name, value) -> rows.add(1, name, value)));
    return new Result(Rows.of(rows.build()), "SHOW", false);
  }
}
