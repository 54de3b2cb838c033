package dev.dunlin.engine.gateway;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.plan.Violations;

/** What a client is told of a write for which there is no room. */
final class WriteErrors {
  private WriteErrors() {}

  static SqlException barred(Cluster cluster) {
    return cluster.isShortOf(Shortage.DISK)
        ? diskFull()
        : GatewayContext.outOfMemory("the write was not saved");
  }

  static SqlException diskFull() {
    return new SqlException(
        SqlState.DISK_FULL, "a node's disk is nearly full, and the write was not saved");
  }

  static SqlException overloaded() {
    return new SqlException(
            SqlState.OVERLOADED, "the cluster is overloaded, and the write was not saved")
        .withDetail("Send it again later.");
  }

  static SqlException returnsTooMuch(PendingWrite write, Memory memory) {
    long bytesMax = memory.answerBytesMax() / 2;
    if (write.isInDoubt()) {
      return Violations.unknownOutcome("this node has no room for its answer");
    }
    return write.returnedBytes() > bytesMax
        ? new SqlException(
                SqlState.LIMIT_EXCEEDED,
                "the rows of RETURNING would take over %d MB".formatted(bytesMax >> 20))
            .withDetail("Nothing was saved. Write fewer rows at a time.")
        : GatewayContext.outOfMemory("the write was not saved");
  }
}
