package dev.dunlin.node;

import dev.dunlin.engine.MessageLabel;
import dev.dunlin.engine.machine.protocol.Routes;
import java.util.concurrent.ThreadLocalRandom;
import jdk.jfr.Description;
import jdk.jfr.Enabled;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** Shows a random sample of the messages that links send, in a recording that asks for it. */
@Name("dunlin.Message")
@Description("A link has sent a message, which stands for some that are not shown")
@Enabled(false)
@StackTrace(false)
final class MessageEvent extends Event {
  private static final int ONE_IN = 64;

  String kind = "";
  int bytes;
  int standsFor = ONE_IN;

  static void written(byte[] message, int sentBytes) {
    MessageEvent event = new MessageEvent();
    if (event.isEnabled() && ThreadLocalRandom.current().nextInt(ONE_IN) == 0) {
      event.kind =
          MessageLabel.of(message)
              .map(label ->
                  (label.hop() < 0 ? "no rows" : Routes.label(label.route())) + "/" + label.hop())
              .orElseGet(() -> MessageLabel.kindOf(message));
      event.bytes = sentBytes;
      event.commit();
    }
  }
}
