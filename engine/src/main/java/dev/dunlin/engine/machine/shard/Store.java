package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.Placement;
import java.util.List;

/**
 * The kinds of a shard's stores. A store's number has its kind in the top byte, and an id below.
 * The numbers are part of the stored format. Kind 0 is the {@link CatalogHistory}'s.
 */
enum Store {
  /** The outcomes that producers' writes had. */
  OUTCOMES(1),
  /** A table's changes. The id is the table's number, below how many added columns they have. */
  TABLE(2),
  /** A part of an operator's input. The id is the shared plan's. */
  OPERATOR(3),
  /** One checkpoint's watched changes, in format 4. The id is its cut. */
  HISTORY(4),
  /**
   * The changes of a table's tombstones, each of which starts with its key. The id is the table's
   * number.
   */
  TOMBSTONES(5),
  /** The shard's clock, as the sum of the weights. */
  CLOCK(6),
  /** What is left of the outcomes that are forgotten. */
  FORGOTTEN(7),
  /** How far each partition of a source has come. The id is the source's. */
  SOURCE_PLACES(8),
  /** The changes that are kept for subscribers who resume. */
  CHANGES(9),
  /** When past epochs ended. */
  DATES(10),
  /** The part of {@link #FORGOTTEN} that does not fit in memory. */
  SPILLED_TRACES(11),
  /** The keys of a stage that other writes have overtaken. The id is the stage's number. */
  OVERTAKEN(12),
  /** Each power of two that a table's widest row has been within. The id is the table's number. */
  WIDTHS(13),
  /** The outcomes of named writes that have returned rows. The id is their table's number. */
  ANSWERS(14),
  /** Each key's last record from a source. The id is the table's number, below the source's id. */
  KEY_ORDER(24),
  /** Those of {@link #KEY_ORDER} that nothing orders, with the same id. */
  KEY_TIES(25),
  /** The records that {@link #KEY_ORDER} has left out, with the same id. */
  KEY_LOSERS(119),
  /** How far the shards of a backed-up cluster had come in a source. The id is the source's. */
  RESTORED_PLACES(20),
  /** The usual outcomes of dated producers' writes, from level 7 on. */
  PLAIN_OUTCOMES(21);

  /** Of a store that is read whole, and that both halves of a shard keep. */
  static final Layout SMALL = Layout.unkeyed(Placement.everywhere());

  private static final int ID_BITS = 56;
  private static final List<Store> ALL = List.of(values());

  private final long code;

  Store(long code) {
    this.code = code;
  }

  static Store of(long number) {
    for (Store store : ALL) {
      if (store.code == number >>> ID_BITS) {
        return store;
      }
    }
    throw new MalformedException("unknown store " + number);
  }

  static long idOf(long number) {
    return number & ((1L << ID_BITS) - 1);
  }

  static long ofTable(RelationId table, int addedColumns) {
    return TABLE.number((long) addedColumns << Integer.SIZE | table.number());
  }

  static RelationId tableOf(long number) {
    return new RelationId((int) idOf(number));
  }

  /** A store that these rules do not know yet is live. */
  static boolean isLive(long number, EpochCatalog epochCatalog) {
    return CatalogHistory.isOfNotices(number)
        ? CatalogHistory.isLive(number, epochCatalog)
        : switch (of(number)) {
          case OUTCOMES,
              PLAIN_OUTCOMES,
              FORGOTTEN,
              CLOCK,
              HISTORY,
              CHANGES,
              DATES,
              SPILLED_TRACES ->
              true;
          case TABLE, TOMBSTONES, OVERTAKEN, WIDTHS, ANSWERS ->
              !epochCatalog.catalog().isDropped(tableOf(number));
          case KEY_ORDER, KEY_TIES, KEY_LOSERS ->
              !epochCatalog.catalog().isDropped(tableOf(number))
                  && !epochCatalog.catalog().connectors().isDropped(idOf(number) >>> Integer.SIZE);
          case OPERATOR -> !epochCatalog.plan().isDropped(idOf(number));
          case SOURCE_PLACES, RESTORED_PLACES ->
              !epochCatalog.catalog().connectors().isDropped(idOf(number));
        };
  }

  /** Whether a shard that is opened under these rules has to read the whole store into memory. */
  static boolean isLoaded(long number, EpochCatalog epochCatalog) {
    return !CatalogHistory.isOfNotices(number)
        && of(number) == OPERATOR
        && isLive(number, epochCatalog)
        && epochCatalog.plan().isLoaded(idOf(number));
  }

  /** How a live store is kept, but for the number of its sums. */
  static Layout layoutOf(long number, EpochCatalog epochCatalog) {
    if (CatalogHistory.isOfNotices(number)) {
      return CatalogHistory.LAYOUT;
    }
    return switch (of(number)) {
      case TABLE ->
          TableRows.layout(
              storedTable(number, epochCatalog), (int) (idOf(number) >>> Integer.SIZE));
      case TOMBSTONES -> Tombstones.layout(storedTable(number, epochCatalog));
      case KEY_ORDER, KEY_TIES, KEY_LOSERS -> KeyOrder.layout(storedTable(number, epochCatalog));
      case OVERTAKEN -> StagedRows.overtakenLayout(storedTable(number, epochCatalog));
      case OPERATOR -> epochCatalog.plan().layoutOf(idOf(number));
      case OUTCOMES, PLAIN_OUTCOMES, ANSWERS -> DeduplicationStore.LAYOUT;
      case SPILLED_TRACES -> SpilledTraces.LAYOUT;
      case HISTORY, CHANGES -> ChangeHistory.LAYOUT;
      case FORGOTTEN, CLOCK, SOURCE_PLACES, RESTORED_PLACES, DATES, WIDTHS -> SMALL;
    };
  }

  private static Relation.Table storedTable(long number, EpochCatalog epochCatalog) {
    return RowIds.stored((Relation.Table) epochCatalog.catalog().require(tableOf(number)));
  }

  boolean has(long number) {
    return number >>> ID_BITS == code;
  }

  long number(long id) {
    return code << ID_BITS | id;
  }
}
