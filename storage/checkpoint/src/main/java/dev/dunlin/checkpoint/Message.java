package dev.dunlin.checkpoint;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;

/**
 * What the holders of a shard say to each other under one roster. Each tells the group what it has,
 * and each member of the group asks for what it lacks. Nothing is sent unasked but a status, so the
 * receiver sets the pace, and a sender keeps no state.
 */
sealed interface Message {
  /**
   * Sent at the start of a roster, and whenever it changes.
   *
   * @param sequence tells the newest from the ones that it overtook
   * @param surveyedEnd from the owner, the last cut that its survey found. Otherwise, and until
   *     then, {@link #UNSURVEYED}
   */
  record Status(long sequence, long safeCut, long surveyedEnd, Inventory inventory)
      implements Message {
    static final long UNSURVEYED = -1;
  }

  /** Asks for as many of these deltas as fit in a message, from the first. */
  record Want(long request, List<Span> spans) implements Message {}

  /**
   * Answers a want with short deltas in full. With none, it says that what was asked for is not
   * there.
   */
  record Bundle(long request, List<Whole> deltas) implements Message {}

  /** Answers a want with the label of a long delta, to be asked for in pieces. */
  record Offer(long request, Label label) implements Message {}

  record Ask(long request, Label label, long offset, int length) implements Message {}

  record Piece(long request, long offset, Bytes contents) implements Message {}

  /** A copy failed its checksum, so the holder should check its own. */
  record Doubt(Label label) implements Message {}

  record Whole(Label label, Bytes contents) {}

  static Message read(WireReader in) {
    return switch (in.readByte()) {
      case 1 -> new Status(in.readLong(), in.readLong(), in.readLong(), Inventory.read(in));
      case 2 -> new Want(in.readLong(), in.readList(Span::read));
      case 3 ->
          new Bundle(
              in.readLong(),
              in.readList(each -> new Whole(Label.read(each), new Bytes(each.readBytes()))));
      case 4 -> new Offer(in.readLong(), Label.read(in));
      case 5 -> new Ask(in.readLong(), Label.read(in), in.readLong(), in.readInt());
      case 6 -> new Piece(in.readLong(), in.readLong(), new Bytes(in.readBytes()));
      case 7 -> new Doubt(Label.read(in));
      default -> throw new MalformedException("unknown checkpoint message");
    };
  }

  default void write(WireWriter out) {
    switch (this) {
      case Status(long sequence, long safeCut, long surveyedEnd, Inventory inventory) ->
          inventory.write(
              out.writeByte(1).writeLong(sequence).writeLong(safeCut).writeLong(surveyedEnd));
      case Want(long request, List<Span> spans) ->
          out.writeByte(2).writeLong(request).writeList(spans, Span::write);
      case Bundle(long request, List<Whole> deltas) ->
          out.writeByte(3)
              .writeLong(request)
              .writeList(
                  deltas,
                  (delta, to) -> {
                    delta.label().write(to);
                    to.writeBytes(delta.contents().array());
                  });
      case Offer(long request, Label label) -> label.write(out.writeByte(4).writeLong(request));
      case Ask(long request, Label label, long offset, int length) -> {
        label.write(out.writeByte(5).writeLong(request));
        out.writeLong(offset).writeInt(length);
      }
      case Piece(long request, long offset, Bytes contents) ->
          out.writeByte(6).writeLong(request).writeLong(offset).writeBytes(contents.array());
      case Doubt(Label label) -> label.write(out.writeByte(7));
    }
  }
}
