package dev.dunlin.plan;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.connect.Connectors;
import java.util.List;
import java.util.Map;

/** The logged steps of a restore. Between the first two, the shards load the backup's rows. */
public sealed interface RestoreStep {
  byte UNDATED_FINISH = 0;
  byte BEGIN = 1;
  byte FINISH = 2;
  byte CONFIRM = 3;

  /** The backup's id. */
  long backup();

  SavedCatalog catalog();

  /** Creates the tables under hidden names, and has versions skip to {@code firstVersion}. */
  record Begin(long backup, SavedCatalog catalog, long firstVersion) implements RestoreStep {}

  /**
   * Makes all definitions visible in one version. {@code takenMicros} dates the backup, or is 0.
   */
  record Finish(long backup, SavedCatalog catalog, long takenMicros) implements RestoreStep {}

  /** The command has seen the restore through, so another one is no repeat of it. */
  record Confirm(long backup) implements RestoreStep {
    @Override
    public SavedCatalog catalog() {
      return new SavedCatalog(
          Level.V8,
          0,
          List.of(),
          Map.of(),
          Access.NONE,
          Connectors.NONE,
          List.of(),
          SavedCatalog.OldWrites.NONE,
          Map.of(),
          Signatures.NONE);
    }
  }

  default void write(WireWriter out) {
    catalog().write(out.writeLong(backup()));
    switch (this) {
      case Confirm _ -> out.writeByte(CONFIRM);
      case Begin begin -> out.writeByte(BEGIN).writeLong(begin.firstVersion());
      case Finish finish when finish.takenMicros() == 0 -> out.writeByte(UNDATED_FINISH);
      case Finish finish -> out.writeByte(FINISH).writeLong(finish.takenMicros());
    }
  }

  static RestoreStep read(WireReader in) {
    long backup = in.readLong();
    SavedCatalog catalog = SavedCatalog.read(in);
    int kind = in.readByte();
    return switch (kind) {
      case BEGIN -> new Begin(backup, catalog, in.readLong());
      case CONFIRM -> new Confirm(backup);
      default -> new Finish(backup, catalog, kind == FINISH ? in.readLong() : 0);
    };
  }
}
