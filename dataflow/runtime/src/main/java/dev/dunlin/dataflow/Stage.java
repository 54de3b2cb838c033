package dev.dunlin.dataflow;

import java.util.List;

/**
 * Operators that take an epoch together. Stage 0 holds the tables. Each other stage has one route,
 * on which a shard sends once all the stage's upstream stages have finished there.
 */
record Stage(int number, int upstreamCount, List<Integer> downstream) {
  static final int TABLES = 0;

  static int routeInto(int stage) {
    return stage - 1;
  }

  static int behind(int route) {
    return route + 1;
  }
}
