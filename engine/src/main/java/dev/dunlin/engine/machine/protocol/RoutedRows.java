package dev.dunlin.engine.machine.protocol;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Column;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The rows that many writes put into one table, as they travel on the write route and are logged.
 * After the table's columns, each row has its gateway, a ticket, and its write's idempotency key.
 * The upper half of the gateway's cell is the logarithm of {@link #rowBytesMaxAt}.
 *
 * <p>A write's rows stay together and in order on every hop. So at a shard, each run of rows with
 * one gateway and ticket is one piece, which has all of that write's rows for the shard.
 */
public record RoutedRows(RelationId table, Batch rows) {
  private static final int GATEWAY = 0;
  private static final int TICKET = 1;
  private static final int PRODUCER = 2;
  private static final int SEQUENCE = 3;
  private static final int ADDED_COLUMNS = 4;

  /** One write's rows. Its ticket is unique among its gateway's writes. */
  public record Put(long ticket, WriteId id, Batch rows) {}

  /** The section in which a gateway sends some writes to the shards of their keys. */
  public static Section toSection(NodeId gateway, Relation.Table table, List<Put> puts) {
    Batch rows = Batch.concat(puts.stream().map(Put::rows).toList());
    long[] gateways = new long[rows.size()];
    long[] tickets = new long[rows.size()];
    Object[] producers = new Object[rows.size()];
    long[] sequences = new long[rows.size()];

    int from = 0;
    for (Put put : puts) {
      int to = from + put.rows().size();
      Arrays.fill(gateways, from, to, widthClassOf(put.rows()) << Integer.SIZE | gateway.number());
      Arrays.fill(tickets, from, to, put.ticket());
      Arrays.fill(producers, from, to, put.id().producer());
      Arrays.fill(sequences, from, to, put.id().sequence());
      from = to;
    }
    List<Column> added =
        List.of(
            new LongColumn(gateways),
            new LongColumn(tickets),
            new ObjectColumn(producers, null),
            new LongColumn(sequences));
    return new Section(
        table.id().number(),
        new Section.ByKey(table.primaryKey()),
        Section.NO_FOLD,
        rows.withColumns(Lists.concat(rows.columns(), added)));
  }

  private static long widthClassOf(Batch rows) {
    long cellBytes = RowBytes.of(rows) - RowBytes.of(rows.slice(0, 0));
    return Long.numberOfTrailingZeros(
        Long.highestOneBit(Message.Offer.rowBytesMaxFor(cellBytes, rows.size())));
  }

  /** Relays join the rows of one table, so all gateways must send them with these types. */
  public static Optional<List<Type>> typesOf(RelationId table, Catalog catalog) {
    return catalog.find(table).orElse(null) instanceof Relation.Table found
        ? Optional.of(RowIds.stored(found).types())
        : Optional.empty();
  }

  public static RoutedRows of(Section section) {
    return new RoutedRows(new RelationId(section.lane()), section.rows());
  }

  /** The first row of each piece, and then the number of rows. */
  public int[] pieceStarts() {
    return IntStream.rangeClosed(0, rows.size()).filter(this::isBetweenPieces).toArray();
  }

  /** The same rows in runs of whole pieces, each of about so many bytes at most. */
  public List<RoutedRows> inRunsOf(long bytesMax) {
    List<RoutedRows> runs = new ArrayList<>(1);
    for (int from = 0; from < rows.size(); ) {
      int to = RowBytes.endOfRun(rows, from, bytesMax);
      while (!isBetweenPieces(to)) {
        to++;
      }
      runs.add(new RoutedRows(table, rows.slice(from, to)));
      from = to;
    }
    return runs;
  }

  /**
   * The pieces that begin at rows which pass a test, by gateway and ticket. The order in which they
   * arrive depends on the grid, which a replay need not share.
   */
  RoutedRows inOrder(IntPredicate keepsPieceAt) {
    int[] starts = pieceStarts();
    int[] order =
        IntStream.range(0, starts.length - 1)
            .filter(piece -> keepsPieceAt.test(starts[piece]))
            .boxed()
            .sorted(
                Comparator.<Integer, NodeId>comparing(piece -> gatewayAt(starts[piece]))
                    .thenComparingLong(piece -> longAt(TICKET, starts[piece])))
            .mapToInt(Integer::intValue)
            .toArray();
    if (Arrays.equals(order, IntStream.range(0, starts.length - 1).toArray())) {
      return this;
    }
    int[] places =
        Arrays.stream(order)
            .flatMap(piece -> IntStream.range(starts[piece], starts[piece + 1]))
            .toArray();
    return new RoutedRows(table, rows.gather(places, 0, places.length));
  }

  /** How wide the stored rows may be that this row's piece replaces with no trial. */
  long rowBytesMaxAt(int row) {
    return 1L << (longAt(GATEWAY, row) >>> Integer.SIZE);
  }

  /** The rows with only their table's columns. */
  public Batch puts() {
    return rows.withColumns(0, rows.width() - ADDED_COLUMNS);
  }

  public WriteId idAt(int row) {
    return new WriteId((String) requireNonNull(added(PRODUCER).cell(row)), longAt(SEQUENCE, row));
  }

  /** The piece from one row up to another, as it would have been if it were sent by itself. */
  public Command.Write piece(ShardId shard, int from, int to) {
    return new Command.Write(
        gatewayAt(from),
        longAt(TICKET, from),
        idAt(from),
        0,
        Command.Write.END,
        shard,
        table,
        Command.Report.COUNT,
        new Mutation.Put(puts().slice(from, to)));
  }

  /** The answer for the piece that starts at a row. */
  public RoutedOutcome answerAt(int row, ShardId shard, Outcome outcome) {
    return new RoutedOutcome(gatewayAt(row), longAt(TICKET, row), shard, outcome);
  }

  void write(WireWriter out) {
    BatchCodec.write(rows, out.writeInt(table.number()));
  }

  static RoutedRows read(WireReader in) {
    return new RoutedRows(RelationId.read(in), BatchCodec.read(in));
  }

  private boolean isBetweenPieces(int row) {
    return row == 0
        || row == rows.size()
        || longAt(TICKET, row) != longAt(TICKET, row - 1)
        || longAt(GATEWAY, row) != longAt(GATEWAY, row - 1);
  }

  public long ticketAt(int row) {
    return longAt(TICKET, row);
  }

  public NodeId gatewayAt(int row) {
    return new NodeId((int) longAt(GATEWAY, row));
  }

  private long longAt(int column, int row) {
    return ((LongColumn) added(column)).values()[row];
  }

  private Column added(int column) {
    return rows.column(rows.width() - ADDED_COLUMNS + column);
  }
}
