package dev.dunlin.bench.support;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Type;
import java.util.List;

/** Inputs for one table. A row of weight -1 deletes the key that is in its first column. */
public record TableRows(String table, List<Type> types, Batch rows) {}
