package dev.dunlin.connect.subscription;

import java.nio.ByteBuffer;

/**
 * How far the tables have come in a slot.
 *
 * @param wal every transaction that committed before this is in the tables
 * @param last the last of those that the slot has sent
 */
record Position(String slot, long wal, Transaction last) {
  /** Tells a transaction from one at the same place in another history of the database. */
  record Transaction(long commitPosition, long commitMicros, int id) {
    static final Transaction NONE = new Transaction(0, 0, 0);

    /** From the body of pgoutput's message Begin. */
    static Transaction read(ByteBuffer begin) {
      return new Transaction(begin.getLong(), begin.getLong(), begin.getInt());
    }
  }

  static Position parse(String text) {
    String[] words = text.split(" ", -1);
    return new Position(
        words[0],
        Publisher.position(words[1]),
        new Transaction(
            Publisher.position(words[2]),
            Long.parseLong(words[3]),
            Integer.parseUnsignedInt(words[4])));
  }

  String text() {
    return String.join(
        " ",
        slot,
        Publisher.text(wal),
        Publisher.text(last.commitPosition()),
        Long.toString(last.commitMicros()),
        Integer.toUnsignedString(last.id()));
  }
}
