package dev.dunlin.cli;

import static java.util.Objects.requireNonNull;

import dev.dunlin.node.DataFolder;
import dev.dunlin.node.FolderCopies;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dunlin accept-copy}. */
@Command(
    name = "accept-copy",
    description = {
      "Let a cluster go on from copies of its nodes' folders.",
      "Run it for each folder while its node is stopped. Whatever was saved after the copying is lost."
    })
final class AcceptCopyCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "A node's folder, or that of a local cluster.")
  private @Nullable Path directory;

  /**
   * Lets a cluster start from copies that cannot be shown to be of one moment. It is off because
   * those may lack a saved write and have a later one. Turn it on if the nodes had all crashed
   * before the copying, or nothing better is left. There is no gain to measure. See
   * journal/copied-folders.md.
   */
  @Option(names = "--force", description = "Even if the node had not been stopped in order.")
  private boolean force;

  /** {@code RestoreCommand.expires} says why it is off, and when to use it. */
  @Option(names = "--expire", description = RestoreCommand.EXPIRE_HELP)
  private boolean expires;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Path> folders = folders(requireNonNull(directory));
    for (Path folder : folders) {
      FolderCopies.check(folder, force);
    }
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    for (Path folder : folders) {
      FolderCopies.accept(folder, force, !expires);
      out.println(folder + " now counts as its node's own folder.");
    }
    if (!expires) {
      out.println(
          "Tables with a retention will keep their old rows until you run, for each: ALTER TABLE name SET (expiry_paused = 'false')");
    }
    return 0;
  }

  private static List<Path> folders(Path directory) throws IOException {
    Stream<Path> candidates =
        Files.isDirectory(directory) && !DataFolder.isFounded(directory)
            ? NodeProcess.foldersIn(directory).stream()
            : Stream.of(directory);
    List<Path> founded = candidates.filter(DataFolder::isFounded).toList();
    if (founded.isEmpty()) {
      throw new CommandFailure(directory + " is not the folder of a node or of a local cluster");
    }
    return founded;
  }
}
