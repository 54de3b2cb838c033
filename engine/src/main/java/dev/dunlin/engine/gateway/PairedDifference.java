package dev.dunlin.engine.gateway;

import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.Changes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives a {@link SpooledDifference} to a subscriber as one version. */
final class PairedDifference {
  private final SpooledDifference difference;
  private final long version;
  private final int queryVersion;
  private final ChangeCause cause;
  private final boolean hidesFailedRows;
  private @Nullable ChangePairing pairing;

  PairedDifference(
      SpooledDifference difference,
      long version,
      int queryVersion,
      ChangeCause cause,
      boolean hidesFailedRows) {
    this.difference = difference;
    this.version = version;
    this.queryVersion = queryVersion;
    this.cause = cause;
    this.hidesFailedRows = hidesFailedRows;
  }

  /**
   * The next part, until one is complete. It reads the disk, and throws an error for the client.
   */
  Changes next() {
    ChangePairing open = pairing;
    while (open == null || (open.isDone() && difference.hasNext())) {
      open =
          new ChangePairing(
              difference.relation,
              version,
              queryVersion,
              List.of(difference.next()),
              cause,
              !difference.hasNext(),
              hidesFailedRows);
    }
    pairing = open;
    return open.next();
  }
}
