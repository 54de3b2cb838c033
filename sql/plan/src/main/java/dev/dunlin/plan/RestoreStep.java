package dev.dunlin.plan;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/** The two logged ends of a restore. Between them, the shards load the backup's rows. */
public sealed interface RestoreStep {
  byte UNDATED_FINISH = 0;
  byte BEGIN = 1;
  byte FINISH = 2;

  /** The backup's id. */
  long backup();

  SavedCatalog catalog();

  /** Creates the tables under hidden names, and has versions skip to {@code firstVersion}. */
  record Begin(long backup, SavedCatalog catalog, long firstVersion) implements RestoreStep {}

  /**
   * Makes all definitions visible in one version. {@code takenMicros} dates the backup, or is 0.
   */
  record Finish(long backup, SavedCatalog catalog, long takenMicros) implements RestoreStep {}

  default void write(WireWriter out) {
    catalog().write(out.writeLong(backup()));
    switch (this) {
      case Begin begin -> out.writeByte(BEGIN).writeLong(begin.firstVersion());
      case Finish finish when finish.takenMicros() == 0 -> out.writeByte(UNDATED_FINISH);
      case Finish finish -> out.writeByte(FINISH).writeLong(finish.takenMicros());
    }
  }

  static RestoreStep read(WireReader in) {
    long backup = in.readLong();
    SavedCatalog catalog = SavedCatalog.read(in);
    int kind = in.readByte();
    return kind == BEGIN
        ? new Begin(backup, catalog, in.readLong())
        : new Finish(backup, catalog, kind == FINISH ? in.readLong() : 0);
  }
}
