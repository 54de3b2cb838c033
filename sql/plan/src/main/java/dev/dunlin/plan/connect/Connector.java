package dev.dunlin.plan.connect;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.Lists;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A source, which feeds a table from a Kafka topic, or a sink, which writes a relation's changes to
 * one, or a subscription, which feeds tables from a PostgreSQL publication.
 *
 * @param id never used again. It is 0 until the connector is in the catalog
 * @param relation by name, which a view keeps when it is replaced. A subscription has {@link
 *     #tables} instead
 */
public record Connector(
    int id, Kind kind, String name, String relation, Map<Option, String> options) {
  /** Between the names in {@link Option#TABLES}. No name can hold it. */
  public static final String TABLE_SEPARATOR = "\0";

  /** As {@link Option#KEEP_SLOT}: the cluster that was backed up may still read the slot. */
  public static final String RESTORED = "restored";

  /** As SQL names them. */
  public enum Kind {
    SOURCE,
    SINK,
    SUBSCRIPTION;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Optional<String> option(Option option) {
    return Optional.ofNullable(options.get(option)).filter(value -> !value.isEmpty());
  }

  /** The entries of an option that has commas between them. */
  public List<String> list(Option option) {
    return option(option).map(text -> List.of(text.split(",", -1))).orElse(List.of());
  }

  public String topic() {
    return option(Option.TOPIC).orElse("");
  }

  public String format() {
    return option(Option.FORMAT).orElse("json");
  }

  /** Whether a source's records are changes of keyed rows, and not just rows. */
  public boolean readsChanges() {
    return format().equals("upsert") || isDebezium();
  }

  public boolean isDebezium() {
    return format().equals("debezium");
  }

  /** No node runs a paused sink or subscription. */
  public boolean isPaused() {
    return option(Option.PAUSED).equals(Optional.of("true"));
  }

  /** How many of its topic's partitions it uses. */
  public int partitions() {
    return option(Option.PARTITIONS).map(Integer::parseInt).orElse(0);
  }

  /** A source has a reader for each partition, and a sink has one writer. */
  public int parts() {
    return kind == Kind.SOURCE ? partitions() : 1;
  }

  /**
   * The point of the ring whose owner runs a part. Steps of the golden ratio spread them evenly.
   */
  public long point(int part) {
    return Hashing.combine(0, id) + part * 0x9E3779B97F4A7C15L;
  }

  /** The name of a source's table of bad records. */
  public String rejects() {
    return name + "_rejects";
  }

  /** Those that a subscription fills. */
  public List<String> tables() {
    return option(Option.TABLES)
        .map(names -> List.of(names.split(TABLE_SEPARATOR, -1)))
        .orElse(List.of());
  }

  /** The name of the table with a subscription's position. */
  public String stateTable() {
    return name + "_state";
  }

  /** The tables that nothing else may write to. */
  public List<String> filledTables() {
    return kind == Kind.SUBSCRIPTION
        ? Lists.concat(tables(), List.of(stateTable()))
        : option(Option.INTO)
            .map(history -> List.of(history, history + HistoryTables.STATE_SUFFIX))
            .orElse(List.of());
  }

  public boolean uses(String other) {
    return filledTables().contains(other)
        || (kind != Kind.SUBSCRIPTION && relation.equals(other))
        || (kind == Kind.SOURCE && rejects().equals(other));
  }

  public Connector with(Map<Option, String> changed) {
    Map<Option, String> all = new TreeMap<>(options);
    all.putAll(changed);
    return new Connector(id, kind, name, relation, Collections.unmodifiableMap(all));
  }

  /** Without the options, which hold secrets. */
  @Override
  public String toString() {
    return "%s \"%s\"".formatted(kind.word(), name);
  }

  void write(WireWriter out) {
    Option.write(options, out.writeInt(id).writeEnum(kind).writeString(name).writeString(relation));
  }

  static Connector read(WireReader in) {
    return new Connector(
        in.readInt(), in.readEnum(Kind.class), in.readString(), in.readString(), Option.read(in));
  }
}
