package dev.dunlin.engine.rules;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.DefinitionCodec;
import dev.dunlin.plan.Relation;
import java.util.List;

/**
 * What the catalog keeps of a {@link Definition.Prepare} until its commit or rollback.
 *
 * @param firstNumber of the range that is reserved for the relations which the commit makes
 * @param tables those that it makes or adds columns to, as they will be
 */
record PreparedCommit(int firstNumber, int lastNumber, List<Relation.Table> tables) {
  void write(WireWriter out) {
    out.writeInt(firstNumber)
        .writeInt(lastNumber)
        .writeList(tables, DefinitionCodec::writeRelation);
  }

  static PreparedCommit read(WireReader in) {
    return new PreparedCommit(
        in.readInt(),
        in.readInt(),
        in.readList(from -> (Relation.Table) DefinitionCodec.readRelation(from)));
  }
}
