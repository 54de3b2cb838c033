package dev.dunlin.node;

import dev.dunlin.checkpoint.StoredRows;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.MisnumberedTables;
import dev.dunlin.membership.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses a folder whose tables format 5 mixed up in its own upgrade. It runs before anything in
 * the folder has changed, so that release can still open it.
 */
final class Format5Check {
  /**
   * Lets such a folder start. It is off because the tables may hold each other's rows. Turn it on
   * for one start if no earlier copy is left, and load those tables again. There is no gain to
   * measure. See journal/bugs/start-serves-mixed-tables.md.
   */
  static final String ACCEPT_PROPERTY = "dunlin.acceptMixedTables";

  private Format5Check() {}

  static void run(Path folder, int format, Path roster, Path checkpoints) throws IOException {
    if (Boolean.getBoolean(ACCEPT_PROPERTY)) {
      return;
    }
    CompletableFuture<List<String>> found = new CompletableFuture<>();
    Guard guard = new Guard(found::completeExceptionally);
    try (LoopThread loop = new LoopThread("upgrade", guard);
        FileDisk rosters = new FileDisk(roster, loop, guard);
        FileDisk disk = new FileDisk(checkpoints, loop, guard)) {
      List<String> tables;
      // The loop must end before its disks, since it closes files after it has given its answer.
      try (loop) {
        loop.execute(() ->
            found.complete(
                keepsNumbers(rosters, format)
                    ? List.of()
                    : MisnumberedTables.in(
                        StoredRows.peek(disk, loop, CatalogHistory::isOfNotices))));
        tables = found.join();
      }
      if (!tables.isEmpty()) {
        throw new NodeException(
            "the last release mixed up tables when it upgraded or salvaged %s from format 4, so these may be empty or hold each other's rows: %s. The folder is unchanged. If that release never ran on most nodes, move this folder aside and start this node again with --join. Otherwise put back copies of all folders from before that, and start this version on them. Or start all nodes once with -D%s=true in DUNLIN_JAVA_OPTIONS, and load those tables again"
                .formatted(folder, String.join(", ", tables), ACCEPT_PROPERTY));
      }
    }
  }

  /** The roster decides that. Format 5's salvage wrote its own into a folder of format 4. */
  private static boolean keepsNumbers(Disk rosters, int format) {
    return Membership.storedOn(rosters)
        .map(roster -> roster.histories().lastOfFormat4() > 0)
        .orElse(format == 4);
  }
}
