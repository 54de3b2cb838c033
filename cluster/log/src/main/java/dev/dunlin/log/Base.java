package dev.dunlin.log;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;

/** The last record that was trimmed away: the close of an epoch. It was committed. */
record Base(Mark mark, long epoch) {
  static final Base NONE = new Base(Mark.NONE, 0);

  static Base read(WireReader in) {
    return new Base(Mark.read(in), in.readLong());
  }

  void write(WireWriter out) {
    mark.write(out).writeLong(epoch);
  }

  long index() {
    return mark.index();
  }
}
