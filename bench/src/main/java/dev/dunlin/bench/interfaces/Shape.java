package dev.dunlin.bench.interfaces;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns of a table, after its key. */
public enum Shape {
  /** Numbers, a code and a time. */
  PAYMENTS(0, Kind.BIGINT, Kind.INTEGER, Kind.MONEY, Kind.STATUS, Kind.TIMESTAMP),
  /** Other types, text that needs quotes, and NULLs. */
  PARCELS(0.05, Kind.IDENTIFIER, Kind.MEASURE, Kind.FLAG, Kind.DAY, Kind.INSTANT, Kind.PROSE);

  private final double nullShare;

  @SuppressWarnings("ImmutableEnumChecker") // It is never changed.
  private final Kind[] kinds;

  Shape(double nullShare, Kind... kinds) {
    this.nullShare = nullShare;
    this.kinds = kinds;
  }

  String columns() {
    return IntStream.range(0, kinds.length)
        .mapToObj(c -> ", c" + c + " " + kinds[c].sqlType)
        .collect(joining("", "id BIGINT PRIMARY KEY", ""));
  }

  List<@Nullable Object> draw(long id, RandomGenerator random) {
    List<@Nullable Object> row = new ArrayList<>(List.of(id));
    for (Kind kind : kinds) {
      row.add(random.nextDouble() < nullShare ? null : kind.draw(random));
    }
    return row;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
