package dev.dunlin.membership;

/** What a node finds of its own disks and threads. */
public enum Fitness {
  WELL,

  /** It asks to be voted out, unless many do: the cause is then load, and not the nodes. */
  AILING,

  /** Something has not moved for longer than load explains. */
  STUCK,

  /** Its disk is nearly full, and most others have room. */
  FULL,
  /** Its disk cannot take what a replica has to. It may still be needed for its vote. */
  SPENT,

  /** Its disk is several times slower than one that ails. It goes if most others are well. */
  CRAWLING,

  /** It is far behind the epochs. It goes if all unhealthy nodes are on very few machines. */
  TRAILING
}
