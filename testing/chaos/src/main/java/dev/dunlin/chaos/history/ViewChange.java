package dev.dunlin.chaos.history;

import java.util.List;

/** A row of a view's history. A row that it lacks, before or after, is empty. */
public record ViewChange(
    long version, long queryVersion, String op, List<Long> before, List<Long> after) {}
