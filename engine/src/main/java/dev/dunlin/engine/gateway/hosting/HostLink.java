package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of the conversation of a guest and its host, in one routing term. It gives each message
 * once and in order, which the network does not promise. A message that is lost ends the term.
 */
final class HostLink<M> {
  private final Consumer<Consumer<WireWriter>> network;
  private final Function<WireReader, M> reader;
  private final Map<Long, M> arrived = new HashMap<>();
  private long sentCount;
  private long takenCount;

  HostLink(Consumer<Consumer<WireWriter>> network, Function<WireReader, M> reader) {
    this.network = network;
    this.reader = reader;
  }

  void send(Consumer<WireWriter> message) {
    long number = sentCount++;
    network.accept(out -> message.accept(out.writeLong(number)));
  }

  void receive(WireReader in) {
    long number = in.readLong();
    if (number >= takenCount) {
      arrived.put(number, reader.apply(in));
    }
  }

  /** The next message, if it has come. */
  @Nullable M poll() {
    M next = arrived.remove(takenCount);
    if (next != null) {
      takenCount++;
    }
    return next;
  }
}
