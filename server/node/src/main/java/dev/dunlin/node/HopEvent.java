package dev.dunlin.node;

import dev.dunlin.engine.MessageLabel;
import dev.dunlin.engine.machine.protocol.Routes;
import java.util.function.LongSupplier;
import jdk.jfr.Description;
import jdk.jfr.Enabled;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/**
 * Shows every hop of some epochs in a flight recording that asks for it, so that
 * bench/machines/critical_path.py can walk back through them. See journal/a-round-hop-by-hop.md.
 */
@Name("dunlin.Hop")
@Description("A runner or a link has taken a step with one hop of a round")
@Enabled(false)
@StackTrace(false)
final class HopEvent extends Event {
  /**
   * It shares no factor with the length of a row, or of the cycle of epochs that take no writes.
   */
  private static final int ONE_EPOCH_IN = 11;

  long epoch;
  String route = "";
  int hop;
  String step = "";

  /** The other end of a link, or else whether the runner is an owner or a spare. */
  String who = "";

  /** The sender's place for a message, and otherwise the runner's. */
  int place;

  /** Bytes, or for a message that is read, the milliseconds that it lay in the socket at least. */
  long amount;

  /** Any thread may call. */
  static void note(
      long epoch, int route, int hop, String step, String who, int place, long amount) {
    HopEvent event = new HopEvent();
    if (event.isEnabled() && epoch % ONE_EPOCH_IN == 0) {
      event.epoch = epoch;
      event.route = Routes.label(route);
      event.hop = hop;
      event.step = step;
      event.who = who;
      event.place = place;
      event.amount = amount;
      event.commit();
    }
  }

  static void written(String to, byte[] message, int sentBytes) {
    onLink("WRITTEN", to, message, () -> sentBytes);
  }

  static void read(String from, byte[] message, LongSupplier unreadMillis) {
    onLink("READ", from, message, unreadMillis);
  }

  private static void onLink(String step, String peer, byte[] message, LongSupplier amount) {
    if (new HopEvent().isEnabled()) {
      MessageLabel.of(message)
          .filter(label -> label.hop() >= 0 && label.epoch() % ONE_EPOCH_IN == 0)
          .ifPresent(label ->
              note(
                  label.epoch(),
                  label.route(),
                  label.hop(),
                  step,
                  peer,
                  label.from(),
                  amount.getAsLong()));
    }
  }
}
