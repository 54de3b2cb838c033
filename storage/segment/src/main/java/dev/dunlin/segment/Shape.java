package dev.dunlin.segment;

/** What loops over rows need of a {@link Layout}, with nothing boxed. */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares the array.
record Shape(int[] key, int sumCount) {
  static Shape of(Layout layout) {
    int[] key = new int[layout.key().size()];
    for (int place = 0; place < key.length; place++) {
      key[place] = layout.key().get(place);
    }
    return new Shape(key, layout.sumCount());
  }

  boolean isKey(int column) {
    for (int each : key) {
      if (each == column) {
        return true;
      }
    }
    return false;
  }
}
