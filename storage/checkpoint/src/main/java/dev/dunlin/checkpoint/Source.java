package dev.dunlin.checkpoint;

import dev.dunlin.core.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;

/** Answers other nodes' requests from a chain. They check what they get. */
final class Source {
  private final Host host;
  private final Chain chain;
  private final Set<Label> checking = new HashSet<>();

  Source(Host host, Chain chain) {
    this.host = host;
    this.chain = chain;
  }

  Message answer(Message.Want want) {
    List<Delta> wanted = want.spans().stream().map(chain::find).flatMap(Optional::stream).toList();
    List<Message.Whole> bundle = new ArrayList<>();
    long room = host.settings.pieceBytes();
    for (Delta delta : wanted) {
      Label label = delta.label();
      if (label.length() > room) {
        return bundle.isEmpty()
            ? new Message.Offer(want.request(), label)
            : new Message.Bundle(want.request(), bundle);
      }
      bundle.add(
          new Message.Whole(label, new Bytes(delta.read(host.disk, 0, (int) label.length()))));
      room -= Header.BYTES + label.length();
    }
    return new Message.Bundle(want.request(), bundle);
  }

  Message answer(Message.Ask ask) {
    return chain
        .find(ask.label())
        .<Message>map(delta ->
            new Message.Piece(
                ask.request(),
                ask.offset(),
                new Bytes(delta.read(host.disk, ask.offset(), ask.length()))))
        .orElseGet(() -> new Message.Bundle(ask.request(), List.of()));
  }

  /** A delta is given up only if this node finds the damage for itself. */
  void doubt(Label label) {
    chain
        .find(label)
        .ifPresent(delta -> {
          if (checking.add(label)) {
            checkOn(delta, 0, new CRC32C());
          }
        });
  }

  private void checkOn(Delta delta, long offset, CRC32C checksum) {
    Label label = delta.label();
    if (chain.has(delta) && offset < label.length()) {
      int length = (int) Math.min(host.settings.pieceBytes(), label.length() - offset);
      checksum.update(delta.read(host.disk, offset, length));
      host.loop.execute(() -> checkOn(delta, offset + length, checksum));
      return;
    }
    checking.remove(label);
    if ((int) checksum.getValue() != label.checksum()) {
      chain.damaged(delta);
    }
  }
}
