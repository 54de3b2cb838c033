package dev.dunlin.engine;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.tree.ExchangeMessageName;
import java.util.Optional;

/** What a trace may know of a message between nodes, from its first bytes. */
public record MessageLabel(int route, long epoch, int hop, int from) {
  /** Empty unless it is a message of the trees. It need not be sound. */
  public static Optional<MessageLabel> of(byte[] message) {
    try {
      if (message.length == 0 || Envelope.of(message) != Envelope.TREE) {
        return Optional.empty();
      }
      WireReader in = new WireReader(message, 1, message.length - 1);
      var _ = in.readLong();
      ExchangeMessageName name = ExchangeMessageName.read(in);
      return Optional.of(new MessageLabel(name.route(), name.epoch(), name.hop(), name.from()));
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }

  /** For a message that an engine has sent. */
  public static String kindOf(byte[] message) {
    return Envelope.of(message).name();
  }
}
