package dev.dunlin.sim.client;

import dev.dunlin.plan.Mutation;
import dev.dunlin.sim.model.Row;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A write, and what it must do given the rows that its keys have now.
 *
 * @param text what it is, for messages
 * @param effects the row that each key it touches is left with, if any
 * @param returned the rows that RETURNING gives
 * @param refusal the SQLSTATE that it must fail with, if it breaks a constraint
 */
record Draft(
    String text,
    Mutation mutation,
    Map<Row, Optional<Row>> effects,
    List<Row> returned,
    Optional<String> refusal) {}
