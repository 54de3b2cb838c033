package dev.dunlin.bench.check;

import dev.dunlin.bench.tollgate.StandingQuery;

/** A view's new query, and the position from which its author was told that it governs. */
public record Replacement(StandingQuery query, long version) {}
