package dev.dunlin.engine.build;

/**
 * How a node paces builds.
 *
 * @param sliceRows what each shard scans in a build's first step. A table with fewer rows on a
 *     shard is taken whole
 * @param slices if above 1, the steps that every scan is cut into. Tests use it to catch builds
 *     half done
 */
public record BuildSettings(long sliceRows, int slices) {
  public static final BuildSettings DEFAULT = new BuildSettings(16_384, 1);

  /** Even a table of a few rows takes this many steps. */
  public static BuildSettings slow(int slices) {
    return new BuildSettings(0, Math.max(2, slices));
  }
}
