package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.postgres.Follower.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The copy of a view that a subscriber builds, by the rules of docs/guides/clients.md. Each change
 * must make sense against it.
 */
final class Replica {
  private final Optional<List<Integer>> key;
  private final List<List<String>> values = new ArrayList<>();
  private final List<List<String>> keyedErrors = new ArrayList<>();
  private final List<List<String>> loneErrors = new ArrayList<>();

  Replica(Optional<List<Integer>> key) {
    this.key = key;
  }

  /** The rows that are not in error. */
  List<List<String>> rows() {
    return values;
  }

  List<List<String>> errors() {
    return Stream.concat(keyedErrors.stream(), loneErrors.stream()).toList();
  }

  boolean hasLoneErrors() {
    return !loneErrors.isEmpty();
  }

  void apply(Change change) {
    List<String> cells = change.cells();
    boolean fits =
        switch (change.op()) {
          case "insert" -> !removeKey(cells) && values.add(cells);
          case "replace" -> removeKey(cells) && values.add(cells);
          case "delete", "expire" -> values.remove(cells) || keyedErrors.remove(cells);
          case "clear" -> loneErrors.remove(cells);
          case "error" -> {
            if (key.isEmpty() || keyOf(cells).contains(null)) {
              yield loneErrors.add(cells);
            }
            removeKey(cells);
            yield keyedErrors.add(cells);
          }
          default -> false;
        };
    assertThat(fits)
        .as(() ->
            "%s fits a copy with key %s, rows %s and errors %s"
                .formatted(change, key, values, errors()))
        .isTrue();
  }

  private boolean removeKey(List<String> cells) {
    List<String> wanted = keyOf(cells);
    return key.isPresent()
        && (values.removeIf(row -> keyOf(row).equals(wanted))
            || keyedErrors.removeIf(row -> keyOf(row).equals(wanted)));
  }

  private List<String> keyOf(List<String> cells) {
    return key.orElse(List.of()).stream().map(cells::get).toList();
  }
}
