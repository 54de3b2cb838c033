package dev.dunlin.connect.sink;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * The relation's columns from which a delete cascades, for each foreign key. A row that goes and
 * one that comes are the same row if they agree in all of these, and can be referred to at all.
 */
record ReferredColumns(List<List<Integer>> byForeignKey) {
  /** Empty unless a version can delete such values and insert them again. */
  static Optional<ReferredColumns> of(
      TargetShape shape, List<String> names, Optional<List<Integer>> key) {
    return Optional.of(
            new ReferredColumns(
                shape.cascades().stream()
                    .map(cascade -> cascade.referred().stream().map(names::indexOf).toList())
                    .distinct()
                    .toList()))
        .filter(found ->
            !found.all().isEmpty()
                && !found.all().contains(-1)
                && key.filter(found.all()::containsAll).isEmpty());
  }

  List<Integer> all() {
    return byForeignKey.stream().flatMap(List::stream).distinct().toList();
  }

  boolean canBeReferredTo(IntPredicate isNull) {
    return byForeignKey.stream().anyMatch(places -> places.stream().noneMatch(isNull::test));
  }

  /** In SQL, a row's values as one text, or NULL unless it {@link #canBeReferredTo}. */
  String expression(List<String> quotedColumns) {
    return "CASE WHEN %s THEN ROW(%s)::text END"
        .formatted(
            byForeignKey.stream()
                .map(places -> "num_nulls(%s) = 0".formatted(list(places, quotedColumns)))
                .collect(Collectors.joining(" OR ")),
            list(all(), quotedColumns));
  }

  private static String list(List<Integer> places, List<String> quotedColumns) {
    return places.stream().map(quotedColumns::get).collect(Collectors.joining(", "));
  }
}
