package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.StagedName;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * What transactions hold in the catalog until they commit. Immutable.
 *
 * @param names the holders of the {@link Definition.Uncommitted} relations
 * @param prepared in the order of the log
 */
record OpenTransactions(
    Map<String, StagedName> names, SequencedMap<StagedName, PreparedCommit> prepared) {
  static final OpenTransactions NONE = new OpenTransactions(Map.of(), new LinkedHashMap<>());

  OpenTransactions holding(String name, StagedName holder) {
    Map<String, StagedName> more = new HashMap<>(names);
    more.put(name, holder);
    return new OpenTransactions(more, prepared);
  }

  OpenTransactions releasing(Collection<String> released) {
    Map<String, StagedName> fewer = new HashMap<>(names);
    released.forEach(fewer::remove);
    return new OpenTransactions(fewer, prepared);
  }

  OpenTransactions withPrepared(StagedName holder, PreparedCommit commit) {
    SequencedMap<StagedName, PreparedCommit> more = new LinkedHashMap<>(prepared);
    more.put(holder, commit);
    return new OpenTransactions(names, more);
  }

  OpenTransactions withoutPrepared(Collection<StagedName> holders) {
    SequencedMap<StagedName, PreparedCommit> fewer = new LinkedHashMap<>(prepared);
    holders.forEach(fewer::remove);
    return new OpenTransactions(names, fewer);
  }

  void write(WireWriter out, Level level) {
    out.writeMap(new TreeMap<>(names), (name, to) -> to.writeString(name), StagedName::write);
    out.writeMap(prepared, StagedName::write, (commit, to) -> commit.write(to, level));
  }

  static OpenTransactions read(WireReader in, Level level) {
    return new OpenTransactions(
        in.readMap(WireReader::readString, StagedName::read),
        in.readMap(StagedName::read, from -> PreparedCommit.read(from, level)));
  }
}
