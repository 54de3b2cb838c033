package dev.dunlin.peers;

import dev.dunlin.bench.support.TableRows;
import dev.dunlin.bench.tollgate.StandingQuery;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Queries that run together, with their tables and inputs. */
interface Job {
  String name();

  /** The tables, in Dunlin's SQL. */
  List<String> schema();

  /** Whether inputs replace and delete rows. If not, they also come in the order of time. */
  boolean hasRevisions();

  /** Views that the queries share, in Flink's SQL. */
  List<String> sharedViews();

  /** The queries by name, in Flink's SQL. */
  Map<String, String> selects();

  /** The queries whose answers are checked, in DuckDB's SQL. */
  List<StandingQuery> checked();

  /** What the tables hold before the run. */
  Stream<TableRows> initial();

  /** Inputs {@code from} up to {@code to - 1}. */
  List<TableRows> inputs(long from, long to);

  /** What Flink needs after {@code count} inputs to give out all their results. */
  List<TableRows> closing(long count);
}
