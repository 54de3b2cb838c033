package dev.dunlin.serve.copy;

import static dev.dunlin.serve.copy.NamedRows.ABSENT;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Buckets;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.rows.json.BadRows;
import dev.dunlin.rows.room.ClientMemory;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns named rows into upserts and deletes of a table. A bad row is refused, and the rest go on.
 */
public final class RowLoader {
  /** With more, the data as a whole is likely to be wrong. */
  private static final int REFUSALS_MAX = 1000;

  /** With its stack trace. Its message counts on top. */
  private static final int REFUSAL_BYTES = 2048;

  private static final int NUMBERED_STEP_ROWS = 4096;

  public record Refusal(long line, SqlException error) {}

  /** The good rows with the line of each, and the others. Both are in the order of their lines. */
  public record Loaded(Mutation mutation, LongColumn lines, List<Refusal> refusals) {
    public Batch rows() {
      return mutation.rows();
    }
  }

  private final Relation.Table table;
  private final List<Integer> numbered;
  private final int width;
  private final ZoneId zone;
  private final Optional<Instant> now;
  private final PartialRule rule;
  private final Batch defaults;
  private final List<Refusal> refusals = new ArrayList<>();

  /** Which columns a row gives, as {@link Mutation.Put} has it. Rows share equal shapes. */
  private final Map<String, String> shapes = new HashMap<>();

  /**
   * Given {@code now}, it refuses rows that are older than the table's retention.
   *
   * @param numbered the serial and identity columns
   */
  public RowLoader(
      Relation.Table table,
      List<Integer> numbered,
      ZoneId zone,
      Optional<Instant> now,
      PartialRule rule) {
    this.table = table;
    this.numbered = numbered;
    this.zone = zone;
    this.now = now;
    // With no key, every row is a new one.
    this.rule = table.key().isEmpty() ? PartialRule.REPLACE : rule;
    width = table.fields().size();
    defaults = Projection.compile(table.defaults()).apply(Batch.inserts(List.of(), 1));
  }

  public Loaded load(NamedRows source, ClientMemory.Share memory) throws IOException {
    TextCells cells = new TextCells(table, source, zone);
    // Each row has its line and its shape in two more columns.
    List<Type> types = Lists.concat(table.types(), List.of(Type.BIGINT, Type.TEXT));
    List<Batch> chunks = new ArrayList<>(List.of(Batch.empty(types)));
    try {
      source.chargeTo(memory);
      source.begin(table);
      boolean more = source.next();
      while (more) {
        BatchBuilder chunk = new BatchBuilder(types, chunks.getLast().size());
        for (; more && cells.hasRoom(chunk); more = source.next()) {
          add(source, cells, chunk, memory);
        }
        Batch rows = chunk.build();
        var _ = cells.pay(rows, memory);
        int[] isRefused =
            Arrays.stream(rows.weights()).mapToInt(weight -> weight == 0 ? 1 : 0).toArray();
        chunks.add(allowed(new Buckets(isRefused, 2).take(rows, 0), memory));
      }
    } catch (SqlException error) {
      throw error.context().isEmpty() ? error.withContext("line " + source.line()) : error;
    }
    source.warnings.addLater(cells.warnings);
    Batch all = Batch.concat(chunks);
    refusals.sort(Comparator.comparingLong(Refusal::line));
    return new Loaded(mutation(all), (LongColumn) all.column(width), refusals);
  }

  /** If all rows are whole, they need no trial on the shards. */
  private Mutation mutation(Batch all) {
    Batch rows = AddedColumns.first(all, width);
    if (IntStream.range(0, all.size()).noneMatch(row -> isPartial(all, row))) {
      return new Mutation.Put(rows);
    }
    return new Mutation.Put(
        rows.withColumns(Lists.concat(rows.columns(), List.of(all.column(width + 1)))),
        rule == PartialRule.MERGE ? Mutation.Put.Omissions.MERGED : Mutation.Put.Omissions.CHECKED);
  }

  private boolean isPartial(Batch rows, int row) {
    return rows.column(width + 1).cell(row) != null;
  }

  /** A row that is refused gets no weight. */
  private void add(
      NamedRows source, TextCells cells, BatchBuilder chunk, ClientMemory.Share memory) {
    long weight;
    int c = 0;
    try {
      source.split();
      if (source instanceof CsvRows) {
        cells.warnings.beginRow(source.row, source.line());
      } else {
        cells.warnings.beginLine(source.line());
      }
      weight = weight(source);
      for (; c < width; c++) {
        if (source.fields[c] != ABSENT) {
          cells.addText(chunk.column(c), c, source.row, source.fields[c]);
        } else if (weight > 0) {
          chunk.column(c).addFrom(defaults.column(c), 0);
        } else {
          chunk.column(c).addMark(Marks.NULL);
        }
      }
    } catch (SqlException error) {
      refuse(source.line(), error, memory);
      weight = 0;
      for (; c < width; c++) {
        chunk.column(c).addMark(Marks.NULL);
      }
    }
    chunk.column(width).addLong(source.line());
    chunk.column(width + 1).add(weight > 0 ? shape(source) : null);
    chunk.endRow(weight);
  }

  private @Nullable String shape(NamedRows source) {
    StringBuilder marks = new StringBuilder(width);
    boolean isWhole = true;
    for (int c = 0; c < width; c++) {
      char mark = source.fields[c] == ABSENT ? markIfAbsent(c) : Mutation.Put.GIVEN;
      isWhole &= mark == Mutation.Put.GIVEN;
      marks.append(mark);
    }
    return isWhole ? null : shapes.computeIfAbsent(marks.toString(), text -> text);
  }

  private char markIfAbsent(int column) {
    if (numbered.contains(column) && table.primaryKey().contains(column)) {
      return Mutation.Put.GENERATED;
    }
    return rule == PartialRule.REPLACE || table.fields().get(column).isDropped()
        ? Mutation.Put.GIVEN
        : Mutation.Put.OMITTED;
  }

  private long weight(NamedRows source) {
    int field = source.fields[width];
    String op = field == ABSENT ? "" : source.row.text(field, source.encoding());
    if (op.isEmpty() || op.equals("upsert")) {
      return 1;
    }
    if (!op.equals("delete")) {
      throw new SqlException(SqlState.INVALID_PARAMETER, "_op must be upsert or delete");
    }
    if (table.key().isEmpty()) {
      throw RowIds.noDeleteByKey();
    }
    return -1;
  }

  private Batch allowed(Batch rows, ClientMemory.Share memory) {
    long[] lines = ((LongColumn) rows.column(width)).values();
    int[] isBad = new int[rows.size()];
    long clockMicros =
        now.map(time -> ChronoUnit.MICROS.between(Instant.EPOCH, time))
            .orElse(TableOptions.Retention.BEFORE_ALL_MICROS);
    BadRows.find(
        withChecks(false),
        toJudge(rows, row -> isPartial(rows, row)),
        clockMicros,
        (row, error) -> {
          refuse(lines[row], error, memory);
          isBad[row] = 1;
        });
    return new Buckets(isBad, 2).take(rows, 0);
  }

  /** Rows have only stand-ins for their numbers at first, so the CHECKs that read those wait. */
  private Relation.Table withChecks(boolean readNumbers) {
    TableOptions options = table.options();
    List<TableOptions.Check> checks =
        options.checks().stream()
            .filter(
                check -> numbered.stream().anyMatch(check.condition().inputs()::get) == readNumbers)
            .toList();
    return table.with(
        new TableOptions(options.revision(), options.retention(), options.fills(), checks));
  }

  /**
   * Refuses the rows that fail a CHECK with the numbers that {@code numbering} gives them. The
   * others still have their stand-ins.
   */
  public Loaded checkNumbered(
      Loaded loaded, UnaryOperator<Mutation> numbering, ClientMemory.Share memory) {
    Relation.Table checked = withChecks(true);
    if (checked.options().checks().isEmpty()) {
      return loaded;
    }
    long[] lines = loaded.lines().values();
    BitSet isBad = new BitSet();
    Batch all = numbering.apply(loaded.mutation()).rows();
    for (int from = 0; from < lines.length; from += NUMBERED_STEP_ROWS) {
      int first = from;
      Batch rows = all.slice(from, Math.min(lines.length, from + NUMBERED_STEP_ROWS));
      BadRows.find(
          checked,
          toJudge(rows, row -> rows.width() > width && rows.column(width).cell(row) != null),
          TableOptions.Retention.BEFORE_ALL_MICROS,
          (row, error) -> {
            refuse(lines[first + row], error, memory);
            isBad.set(first + row);
          });
    }
    refusals.sort(Comparator.comparingLong(Refusal::line));
    return new Loaded(
        loaded.mutation().withRows(loaded.rows().where(row -> !isBad.get(row))),
        new LongColumn(
            IntStream.range(0, lines.length)
                .filter(row -> !isBad.get(row))
                .mapToLong(row -> lines[row])
                .toArray()),
        refusals);
  }

  /** A row to be merged is judged whole by its owner. Here only its key counts, as in a delete. */
  private Batch toJudge(Batch rows, IntPredicate isPartial) {
    long[] weights = rows.weights().clone();
    Arrays.setAll(
        weights, row -> rule == PartialRule.MERGE && isPartial.test(row) ? -1 : weights[row]);
    return new Batch(rows.columns().subList(0, width), weights);
  }

  private void refuse(long line, SqlException error, ClientMemory.Share memory) {
    if (refusals.size() == REFUSALS_MAX) {
      Refusal first = refusals.getFirst();
      throw new SqlException(
              first.error().state(),
              "over %d rows are bad, and none was saved".formatted(REFUSALS_MAX))
          .withDetail("One of them: " + first.error().getMessage())
          .withContext("line " + first.line());
    }
    memory.take(REFUSAL_BYTES + 2L * (error.getMessage().length() + error.detail().length()));
    refusals.add(new Refusal(line, error));
  }
}
