package dev.dunlin.tree;

/**
 * The hops by which a round's rows get from every place to every place. The messages that come to a
 * place by one hop cover disjoint sources. After the last hop they cover all.
 */
sealed interface Paths permits WidePaths, RelayPaths {
  /** In place of the end of a way that no rows take. */
  int NOWHERE = -1;

  int hops();

  /** The places that send to this one on a hop, in order. */
  int[] sources(int place, int hop);

  /** The end of each way by which rows leave a place on a hop. */
  int[] ways(int place, int hop);

  /** The one of those that ends where it begins. */
  int ownWay(int place, int hop);

  /** The one that rows for a target take. */
  int wayTo(int place, int target, int hop);
}
