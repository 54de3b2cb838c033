package dev.dunlin.plan;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/** The two logged ends of a restore. Between them, the shards load the backup's rows. */
public sealed interface RestoreStep {
  /** The backup's id. */
  long backup();

  SavedCatalog catalog();

  /** Creates the tables under hidden names, and has versions skip to {@code firstVersion}. */
  record Begin(long backup, SavedCatalog catalog, long firstVersion) implements RestoreStep {}

  /** Makes all definitions visible in one version. */
  record Finish(long backup, SavedCatalog catalog) implements RestoreStep {}

  default void write(WireWriter out) {
    catalog().write(out.writeLong(backup()));
    switch (this) {
      case Begin begin -> out.writeBoolean(true).writeLong(begin.firstVersion());
      case Finish _ -> out.writeBoolean(false);
    }
  }

  static RestoreStep read(WireReader in) {
    long backup = in.readLong();
    SavedCatalog catalog = SavedCatalog.read(in);
    return in.readBoolean()
        ? new Begin(backup, catalog, in.readLong())
        : new Finish(backup, catalog);
  }
}
