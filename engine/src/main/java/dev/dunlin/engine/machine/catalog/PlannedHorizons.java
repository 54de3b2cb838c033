package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.dataflow.TableHorizon;
import dev.dunlin.plan.Level;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The horizons under which an epoch's lasting notices are planned. A replay skips the notices that
 * have moved them, so they are kept beside the lasting ones.
 */
record PlannedHorizons(Map<RelationId, TableHorizon> byTable) {
  static final PlannedHorizons NONE = new PlannedHorizons(Map.of());

  /** For the notices of an epoch that has these rules. Earlier levels planned with none. */
  static PlannedHorizons under(EpochCatalog rules) {
    return rules.catalog().level().isAtLeast(Level.V9)
        ? new PlannedHorizons(rules.horizons().forViews())
        : NONE;
  }

  static PlannedHorizons decode(List<Bytes> saved) {
    Map<RelationId, TableHorizon> byTable = new TreeMap<>();
    for (Bytes each : saved) {
      WireReader in = new WireReader(each.array());
      byTable.put(RelationId.read(in), TableHorizon.read(in));
    }
    return new PlannedHorizons(byTable);
  }

  List<Bytes> encode() {
    return byTable.entrySet().stream()
        .map(entry -> {
          WireWriter out = new WireWriter();
          entry.getKey().write(out);
          entry.getValue().write(out);
          return new Bytes(out.toBytes());
        })
        .toList();
  }
}
