package dev.dunlin.membership;

import dev.dunlin.core.disk.Disk;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The roster of another branch, to which this node's has yielded. Each branch may have saved inputs
 * that the other lacks, so only an operator can choose. Until then the node takes no part in
 * either, also after a restart, and changes none of its data.
 */
final class Rival {
  private static final int NAMES_MAX = 8;

  private final RosterFile file;

  Rival(Disk disk, Consumer<String> log) {
    file = new RosterFile(disk, "rival-", log);
  }

  Optional<Message.Newest> known() {
    return file.contents().map(it -> new Message.Newest(it.roster(), it.isInterim()));
  }

  void keep(Message.Newest news) {
    file.replace(
        new RosterFile.Contents(
            news.roster(), news.isInterim(), Optional.empty(), AcceptorState.NONE));
  }

  void forget() {
    file.clear();
  }

  static String explain(Roster rival) {
    return "not serving: this node's members went on from old folders, and the cluster has another branch, with roster %d of %s. Each may have saved inputs that the other lacks. Copy the folders, and see \"Two branches\" in the manual's page on operations"
        .formatted(
            rival.number(),
            rival.members().stream()
                .limit(NAMES_MAX)
                .map(Member::address)
                .collect(Collectors.joining(", ")));
  }
}
