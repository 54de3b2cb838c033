package dev.dunlin.segment;

import com.carrotsearch.hppc.IntArrayList;

/**
 * Where a lookup's targets may be in one run's blocks or one memtable's rows. Ranks come in order.
 */
final class Hits {
  final IntArrayList ranks = new IntArrayList(0);
  final IntArrayList froms = new IntArrayList(0);
  final IntArrayList tos = new IntArrayList(0);

  /** How many have been read. */
  int done;

  void add(int rank, int from, int to) {
    ranks.add(rank);
    froms.add(from);
    tos.add(to);
  }

  /** Passes over those below a rank, and says how many are behind it then. */
  int skipTo(int rank) {
    while (done < ranks.size() && ranks.get(done) < rank) {
      done++;
    }
    return done;
  }
}
