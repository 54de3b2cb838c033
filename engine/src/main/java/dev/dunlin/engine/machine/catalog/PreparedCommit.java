package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.DefinitionCodec;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import java.util.List;

/**
 * What the catalog keeps of a {@link Definition.Prepare} until its commit or rollback.
 *
 * @param firstNumber of the range that is reserved for the relations which the commit makes
 * @param tables those that it makes or adds columns to, as they will be
 * @param hidden those whose changes in its epoch will be netted with the next epoch's
 */
record PreparedCommit(
    int firstNumber,
    int lastNumber,
    List<Relation.Table> tables,
    List<RelationId> hidden,
    boolean hasCheckedViews) {
  boolean reserves(RelationId id) {
    return firstNumber <= id.number() && id.number() <= lastNumber;
  }

  void write(WireWriter out, Level level) {
    out.writeInt(firstNumber)
        .writeInt(lastNumber)
        .writeList(tables, DefinitionCodec::writeRelation);
    if (level.isAtLeast(Level.V8)) {
      out.writeList(hidden, RelationId::write).writeBoolean(hasCheckedViews);
    }
  }

  static PreparedCommit read(WireReader in, Level level) {
    return new PreparedCommit(
        in.readInt(),
        in.readInt(),
        in.readList(from -> (Relation.Table) DefinitionCodec.readRelation(from)),
        level.isAtLeast(Level.V8) ? in.readList(RelationId::read) : List.of(),
        level.isAtLeast(Level.V8) && in.readBoolean());
  }
}
