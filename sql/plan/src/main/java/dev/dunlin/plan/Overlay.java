package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import java.util.function.Consumer;

/** Unsaved changes to a table, which one query sees in place of the stored rows of their keys. */
public interface Overlay {
  /** The scan, less the rows that have been changed or deleted. It runs on the shards. */
  Rel unchanged(Rel.Scan scan);

  /** Gives the new rows, with the scan's columns. Any thread may call. */
  void scan(Rel.Scan scan, Consumer<Batch> out);
}
