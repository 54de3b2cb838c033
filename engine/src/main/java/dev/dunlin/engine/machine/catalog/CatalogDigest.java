package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.Hashing;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Sums up the rules of an epoch in one number, which is the same on all nodes whether they have
 * applied every barrier or have started from a checkpoint. Nodes compare it in each epoch. It is
 * never stored.
 */
final class CatalogDigest {
  /** That of no lasting control records, as just after a catalog snapshot. */
  static final long NO_RECORDS = 0;

  private CatalogDigest() {}

  /** The digest of some control records, and then one more. */
  static long then(long records, long epoch, byte[] encoded) {
    CRC32C checksum = new CRC32C();
    checksum.update(encoded);
    return Hashing.combine(Hashing.combine(records, epoch), checksum.getValue());
  }

  /**
   * Covers the control records, so that a missed one shows, and the numbers that they have given
   * out, so that one which ended otherwise does.
   *
   * @param lasting the digest of the lasting ones since the last catalog snapshot
   */
  static long of(long lasting, List<CatalogStateMachine.Dated> standing, EpochCatalog rules) {
    long digest = lasting;
    for (CatalogStateMachine.Dated dated : standing) {
      // They come in any order.
      digest += then(NO_RECORDS, dated.version(), dated.controlRecord().encode());
    }
    CatalogVersion catalog = rules.catalog();
    digest = Hashing.combine(digest, catalog.relationsDigest());
    for (ViewChange change : rules.building()) {
      digest = Hashing.combine(digest, change.id().number());
    }
    digest = Hashing.combine(digest, catalog.lastNumber());
    digest = Hashing.combine(digest, rules.plan().nextOperator());
    return Hashing.combine(digest, rules.recapped());
  }
}
