package dev.dunlin.peers;

import dev.dunlin.bench.nexmark.Auctions;
import dev.dunlin.bench.solo.TimeWindows;
import dev.dunlin.bench.support.TableRows;
import dev.dunlin.bench.tollgate.StandingQuery;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One query of Nexmark. */
record NexmarkJob(StandingQuery query, Auctions auctions) implements Job {
  /** Enough to reach every partition of every table. */
  private static final int CLOSING_EVENTS = 5000;

  @Override
  public String name() {
    return query.name();
  }

  @Override
  public List<String> schema() {
    return auctions.schema();
  }

  @Override
  public boolean hasRevisions() {
    return false;
  }

  @Override
  public List<String> sharedViews() {
    return List.of();
  }

  @Override
  public Map<String, String> selects() {
    return Map.of(query.name(), query.select());
  }

  @Override
  public List<StandingQuery> checked() {
    return List.of(new StandingQuery(query.name(), TimeWindows.forDuckDb(query.select())));
  }

  @Override
  public Stream<TableRows> initial() {
    return Stream.empty();
  }

  @Override
  public List<TableRows> inputs(long from, long to) {
    return auctions.events(from, to);
  }

  /** Events of a minute later close the earlier windows, and their own stay open. */
  @Override
  public List<TableRows> closing(long count) {
    long later = count + 60 * auctions.rate();
    return TimeWindows.areIn(query.select())
        ? auctions.events(later, later + CLOSING_EVENTS)
        : List.of();
  }
}
