package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.Migrations;
import dev.dunlin.plan.NameHistory;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Signatures;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Since when tables have been as they are. Immutable.
 *
 * @param lastAltered the first version that has every ALTER TABLE so far
 * @param retainedFrom for each table with a retention, the first version since which it has had one
 * @param ended the retentions that have been reset or dropped, oldest first. A subscriber may
 *     resume among their expiries
 */
public record TableDates(
    long lastAltered,
    Map<RelationId, Long> retainedFrom,
    List<Ended> ended,
    Migrations migrations,
    NameHistory names,
    Signatures signatures) {
  static final TableDates NONE =
      new TableDates(0, Map.of(), List.of(), Migrations.NONE, NameHistory.NONE, Signatures.NONE);

  /** A table had a retention from one version on, and has had none since {@code until}. */
  public record Ended(long from, long until) {}

  private static final int ENDED_MAX = 256;

  public static final int EXPIRY_PERIOD_EPOCHS = 4;

  public boolean hasRetention() {
    return !retainedFrom.isEmpty();
  }

  /**
   * Whether an epoch is set aside for expiry. Such an epoch takes no write, so whatever leaves any
   * view in it leaves because of a retention. The rules of the epoch before are enough to tell, and
   * later rules never say yes where those said no.
   */
  public boolean isForExpiry(long epoch) {
    return epoch % EXPIRY_PERIOD_EPOCHS == 0
        && (hasRetention() || !ended.isEmpty())
        && (retainedFrom.values().stream().anyMatch(from -> from < epoch)
            || ended.stream().anyMatch(past -> past.from() < epoch && epoch < past.until()));
  }

  TableDates alteredAt(long version) {
    return new TableDates(version, retainedFrom, ended, migrations, names, signatures);
  }

  TableDates with(Migrations others) {
    return new TableDates(lastAltered, retainedFrom, ended, others, names, signatures);
  }

  TableDates with(NameHistory others) {
    return new TableDates(lastAltered, retainedFrom, ended, migrations, others, signatures);
  }

  TableDates with(Signatures others) {
    return new TableDates(lastAltered, retainedFrom, ended, migrations, names, others);
  }

  TableDates with(Relation relation, long version) {
    if (!(relation instanceof Relation.Table table && table.options().retention().isPresent())) {
      Long from = retainedFrom.get(relation.id());
      return from == null ? this : with(new Ended(from, version)).without(relation);
    }
    Map<RelationId, Long> more = new TreeMap<>(retainedFrom);
    more.putIfAbsent(table.id(), version);
    return new TableDates(lastAltered, more, ended, migrations, names, signatures);
  }

  /**
   * With the retentions of the tables that were dropped or renamed at {@code version}. A view that
   * once read such a table may still have a subscriber who is behind.
   */
  TableDates remembering(TableDates before, long version) {
    TableDates dates = this;
    for (Map.Entry<RelationId, Long> old : new TreeMap<>(before.retainedFrom).entrySet()) {
      Ended past = new Ended(old.getValue(), version);
      if (!old.getValue().equals(retainedFrom.get(old.getKey())) && !dates.ended.contains(past)) {
        dates = dates.with(past);
      }
    }
    return dates;
  }

  private TableDates with(Ended past) {
    List<Ended> latest = ended.subList(Math.max(0, ended.size() + 1 - ENDED_MAX), ended.size());
    return new TableDates(
        lastAltered,
        retainedFrom,
        Lists.concat(latest, List.of(past)),
        migrations,
        names,
        signatures);
  }

  TableDates without(Relation relation) {
    Map<RelationId, Long> fewer = new TreeMap<>(retainedFrom);
    return fewer.remove(relation.id()) == null
        ? this
        : new TableDates(lastAltered, fewer, ended, migrations, names, signatures);
  }

  /**
   * Format 4 kept no ended retentions. The complement of the first number says that they follow.
   * The catalog writes the migrations from level 7 on, the names from 8 and the signatures from 9.
   */
  void write(WireWriter out) {
    out.writeLong(~lastAltered)
        .writeMap(new TreeMap<>(retainedFrom), RelationId::write, (from, to) -> to.writeLong(from))
        .writeList(ended, (past, to) -> to.writeLong(past.from()).writeLong(past.until()));
  }

  static TableDates read(WireReader in) {
    long first = in.readLong();
    return new TableDates(
        first < 0 ? ~first : first,
        in.readMap(RelationId::read, WireReader::readLong),
        first < 0 ? in.readList(from -> new Ended(from.readLong(), from.readLong())) : List.of(),
        Migrations.NONE,
        NameHistory.NONE,
        Signatures.NONE);
  }
}
