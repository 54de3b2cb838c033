package dev.dunlin.engine.rules;

import dev.dunlin.dataflow.Plan;
import java.util.List;

/**
 * What governs an epoch: the outcome of every notice logged before it. Immutable.
 *
 * @param building the changes whose views are in the plan, and not in the catalog yet
 */
public record Rules(
    CatalogVersion catalog, Plan plan, Watches watches, List<ViewChange> building) {}
