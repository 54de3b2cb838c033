package dev.dunlin.node;

import static java.util.Objects.requireNonNull;

import dev.dunlin.membership.Membership;
import dev.dunlin.overlay.Roster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The way back when a majority of a cluster's members is gone for good. It works on a stopped node.
 */
public final class Salvage {
  private Salvage() {}

  /** Rewrites the folder's roster, so that it has only the survivors as members. */
  public static Roster run(Path directory, List<Address> survivors, boolean force)
      throws IOException, InterruptedException {
    if (!DataFolder.isFounded(directory)) {
      throw new NodeException(directory + " is not a node's folder");
    }
    CompletableFuture<Boolean> synced = new CompletableFuture<>();
    Guard guard = new Guard(synced::completeExceptionally);
    try (DataFolder folder = DataFolder.open(directory);
        LoopThread loop = new LoopThread("salvage", guard);
        FileDisk disk = new FileDisk(folder.roster(), loop, guard)) {
      List<String> addresses = survivors.stream().map(Address::toString).toList();
      // The new roster is in today's format, so the folder must say so first. A refusal must come
      // before that, or it would shut the folder's own release out.
      var _ =
          CompletableFuture.supplyAsync(() -> Membership.planSalvage(disk, addresses, force), loop)
              .join();
      var _ = folder.readIdentity();
      Roster salvaged =
          CompletableFuture.supplyAsync(
                  () -> {
                    Roster roster = Membership.salvage(disk, addresses, force);
                    disk.sync(() -> synced.complete(true));
                    return roster;
                  },
                  loop)
              .join();
      synced.join();
      FolderCopies.markOriginal(directory);
      return salvaged;
    } catch (CompletionException e) {
      throw new NodeException(
          "cannot salvage from %s: %s"
              .formatted(directory, requireNonNull(e.getCause()).getMessage()),
          e);
    }
  }
}
