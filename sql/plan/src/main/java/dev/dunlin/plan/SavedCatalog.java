package dev.dunlin.plan;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.connect.Connectors;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The definitions in a backup. Relations, users and connectors keep their ids, because remembered
 * writes, view plans and the row ids of sources refer to them.
 *
 * @param level of the cluster that saved it. A later release upgrades the definitions from there
 * @param lastNumber the highest relation id that had been given
 * @param relations by rising id, so each view comes after those that it reads
 * @param suspensions the reason of each view that its own query had suspended
 * @param horizons the last control record that has moved each table's horizon. Level 7 saved none
 * @param formerNames {@linkplain ColumnHistory#forBackup of each table}, by its origin. Level 7
 *     saved none
 */
public record SavedCatalog(
    Level level,
    int lastNumber,
    List<Relation> relations,
    Map<RelationId, String> suspensions,
    Access access,
    Connectors connectors,
    List<Bytes> horizons,
    OldWrites oldWrites,
    Map<RelationId, List<ColumnHistory.Former>> formerNames,
    Signatures signatures) {

  /** Whether formats 4 and 5 made any of its remembered writes. Their order is stored. */
  public enum OldWrites {
    NONE,
    /** Level 7 did not say. */
    UNKNOWN,
    SOME;

    public void write(WireWriter out) {
      out.writeInt(List.of(values()).indexOf(this));
    }

    public static OldWrites read(WireReader in) {
      return values()[in.readInt()];
    }
  }

  /** The tables that users know. */
  public List<Relation.Table> tables() {
    return relations.stream()
        .filter(Relation.Table.class::isInstance)
        .map(Relation.Table.class::cast)
        .toList();
  }

  /** With the expiry of all tables paused, or of none. */
  public SavedCatalog withExpiryPaused(boolean isPaused) {
    List<Relation> changed =
        relations.stream()
            .map(each ->
                each instanceof Relation.Table table
                    ? table.with(table.options().withExpiryPaused(isPaused))
                    : each)
            .toList();
    return new SavedCatalog(
        level,
        lastNumber,
        changed,
        suspensions,
        access,
        connectors,
        horizons,
        oldWrites,
        formerNames,
        signatures);
  }

  /** The ids of all tables whose rows belong in the backup. */
  public List<RelationId> storedTables() {
    return Stream.concat(tables().stream(), HiddenTables.ALL.stream()).map(Relation::id).toList();
  }

  public void write(WireWriter out) {
    level.write(out);
    out.writeInt(lastNumber)
        .writeList(relations, DefinitionCodec::writeRelation)
        .writeMap(
            new TreeMap<>(suspensions), RelationId::write, (reason, to) -> to.writeString(reason));
    access.write(out);
    connectors.write(out);
    if (level.isAtLeast(Level.V8)) {
      out.writeList(horizons, (step, to) -> to.writeBytes(step.array()));
      oldWrites.write(out);
      out.writeMap(new TreeMap<>(formerNames), RelationId::write, ColumnHistory::writeNames);
    }
    if (level.isAtLeast(Level.V9)) {
      signatures.write(out);
    }
  }

  public static SavedCatalog read(WireReader in) {
    Level level = Level.read(in);
    return new SavedCatalog(
        level,
        in.readInt(),
        in.readList(DefinitionCodec::readRelation),
        in.readMap(RelationId::read, WireReader::readString),
        Access.read(in),
        Connectors.read(in),
        level.isAtLeast(Level.V8) ? in.readList(from -> new Bytes(from.readBytes())) : List.of(),
        level.isAtLeast(Level.V8) ? OldWrites.read(in) : OldWrites.UNKNOWN,
        level.isAtLeast(Level.V8)
            ? in.readMap(RelationId::read, ColumnHistory::readNames)
            : Map.of(),
        level.isAtLeast(Level.V9) ? Signatures.read(in) : Signatures.NONE);
  }
}
