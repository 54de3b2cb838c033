package dev.dunlin.checkpoint;

import dev.dunlin.core.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Answers other nodes' requests from a chain. They check what they get. */
final class Source {
  private final Host host;
  private final Chain chain;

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
      delta
          .read(host, 0, (int) label.length())
          .ifPresent(bytes -> bundle.add(new Message.Whole(label, new Bytes(bytes))));
      room -= Header.BYTES + label.length();
    }
    return new Message.Bundle(want.request(), bundle);
  }

  Message answer(Message.Ask ask) {
    return chain
        .find(ask.label())
        .flatMap(delta -> delta.read(host, ask.offset(), ask.length()))
        .<Message>map(bytes -> new Message.Piece(ask.request(), ask.offset(), new Bytes(bytes)))
        .orElseGet(() -> new Message.Bundle(ask.request(), List.of()));
  }

  /** A delta is given up only if this node finds the damage for itself. */
  void doubt(Label label) {
    chain.find(label).ifPresent(host.scrubber::doubt);
  }
}
