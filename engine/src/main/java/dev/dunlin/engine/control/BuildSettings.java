package dev.dunlin.engine.control;

/**
 * How a node paces builds.
 *
 * @param sliceRows what each shard scans in a build's first step. A table with fewer rows on a
 *     shard is taken whole
 * @param slices if above 1, the steps that every scan is cut into. Tests use it to catch builds
 *     half done
 * @param hotLeadRows a key is hot once it has brought its shard this many rows more than all other
 *     keys together
 * @param copyRowsMax the largest side of a join that is copied to every shard
 */
public record BuildSettings(long sliceRows, int slices, long hotLeadRows, long copyRowsMax) {
  public static final BuildSettings DEFAULT = new BuildSettings(16_384, 1, 16_384, 100_000);

  /** Even a table of a few rows takes this many steps, and a join of a few rows is spread. */
  public static BuildSettings slow(int slices) {
    return new BuildSettings(0, Math.max(2, slices), 3, 4L * slices);
  }
}
