package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bad record that a source may not pass: one that may change or delete a row which is
 * still stored. To reject that record would leave an outdated row in every view.
 */
final class RejectedCorrections {
  private static final String SKIP_ALL = "all";

  /**
   * A source of format 7 or earlier may lack these, and used to change the values that they now
   * have it reject. It passes no bad record until its user has chosen.
   */
  static final List<Option> RULES = List.of(Option.EXTRA_DECIMALS, Option.PARTIAL);

  private final Connector source;
  private final Relation.Table table;
  private final StoredRows.Lookup lookup;
  private final Predicate<ConsumerRecord<byte[], byte[]>> wasPassed;
  private final boolean stalls;
  private final List<Option> lackingRules;
  private final Map<Integer, Long> skipped;

  /**
   * @param wasPassed whether an earlier reader has gone beyond a record. One that is read again
   *     after a failure finds rows that later records have stored, and was judged by the right ones
   */
  RejectedCorrections(
      Connector source,
      Relation.Table table,
      StoredRows.Lookup lookup,
      Predicate<ConsumerRecord<byte[], byte[]>> wasPassed) {
    this.source = source;
    this.table = table;
    this.lookup = lookup;
    this.wasPassed = wasPassed;
    stalls = table.key().isPresent() && !skipsAll(source);
    skipped = skippedOf(source);
    lackingRules = RULES.stream().filter(rule -> source.option(rule).isEmpty()).toList();
  }

  /** The option {@code skip_corrections}, if it names records. Throws if it cannot be read. */
  static Map<Integer, Long> skippedOf(Connector source) {
    return skipsAll(source) ? Map.of() : Offsets.parse(source, Option.SKIP_CORRECTIONS);
  }

  /**
   * The value {@code all} keeps a source running with no operator. It is off because the views then
   * count outdated rows. Choose it where late results cost more than wrong ones. See
   * journal/rejected-corrections.md.
   */
  private static boolean skipsAll(Connector source) {
    return source.option(Option.SKIP_CORRECTIONS).filter(SKIP_ALL::equalsIgnoreCase).isPresent();
  }

  /**
   * The first of a wave's events that may be such a record. All before the wave must be saved. The
   * answer is sure only if it is 0: a later event is judged by a guess at what the earlier ones do.
   *
   * @param onNoRow is told of each bad record that passes since its key has no row. Another
   *     partition may yet bring one
   */
  OptionalInt findFirst(
      List<SourceBatch.Event> wave,
      Map<ConsumerRecord<byte[], byte[]>, SqlException> rejects,
      long clockMicros,
      BiConsumer<ConsumerRecord<byte[], byte[]>, List<@Nullable Object>> onNoRow) {
    if (!lackingRules.isEmpty() && !rejects.isEmpty()) {
      return IntStream.range(0, wave.size())
          .filter(at -> isSuspect(wave.get(at), rejects.get(wave.get(at).record())))
          .filter(at -> !wasPassed.test(wave.get(at).record()))
          .findFirst();
    }
    if (!stalls || rejects.isEmpty()) {
      return OptionalInt.empty();
    }
    Set<ConsumerRecord<byte[], byte[]>> excused = skippedIn(wave);
    Map<List<@Nullable Object>, Long> revisions =
        storedRevisions(
            wave.stream()
                .filter(event -> isSuspect(event, rejects.get(event.record())))
                .flatMap(RejectedCorrections::targets)
                .map(this::keyOf)
                .filter(key -> !key.contains(null))
                .distinct()
                .toList(),
            clockMicros);
    for (int at = 0; at < wave.size(); at++) {
      SourceBatch.Event event = wave.get(at);
      SqlException why = rejects.get(event.record());
      if (why == null || event.effect().reject() != null) {
        apply(event.effect(), revisions);
      } else if (!excused.contains(event.record())) {
        if (leavesOldRow(event, why, revisions, at == 0) && !wasPassed.test(event.record())) {
          return OptionalInt.of(at);
        }
        targets(event)
            .map(this::keyOf)
            .filter(key -> !key.contains(null) && !revisions.containsKey(key))
            .distinct()
            .forEach(key -> onNoRow.accept(event.record(), key));
      }
    }
    return OptionalInt.empty();
  }

  /** The error with which the source stalls at a record. */
  SqlException stallAt(ConsumerRecord<byte[], byte[]> record, SqlException why) {
    String cause = Outcomes.storable(Outcomes.describe(why), 500).replaceFirst("\\.$", "");
    if (!lackingRules.isEmpty()) {
      Option rule = lackingRules.getFirst();
      return new SqlException(
              why.state(),
              "the record at offset %d of partition %d is bad, and the source is older than the option %s"
                  .formatted(record.offset(), record.partition(), rule.sqlName()))
          .withDetail(
              "%s. To change values as the source used to, set that option to %s. To refuse such records, use %s"
                  .formatted(
                      cause,
                      rule == Option.PARTIAL ? "replace" : "round",
                      Offsets.alterStatement(source, rule, "reject")));
    }
    Map<Integer, Long> skip = new HashMap<>(skipped);
    skip.put(record.partition(), record.offset());
    return new SqlException(
            why.state(),
            "the record at offset %d of partition %d is bad, and may leave its old row in the table"
                .formatted(record.offset(), record.partition()))
        .withDetail(
            "%s (key %s). Remove the cause, or mend the row yourself and go on with %s"
                .formatted(
                    cause,
                    Outcomes.storable(keyText(record), 100),
                    Offsets.alterStatement(source, Option.SKIP_CORRECTIONS, Offsets.text(skip))));
  }

  /** Debezium's key has its schema first. */
  private static String keyText(ConsumerRecord<byte[], byte[]> record) {
    return Objects.requireNonNullElse(SourceRows.quote(record.key()), "none")
        .replaceFirst("(?s)^\\{\"schema\":.*\"payload\":(.*)}$", "$1");
  }

  private static boolean isSuspect(SourceBatch.Event event, @Nullable SqlException why) {
    return why != null && event.effect().reject() == null;
  }

  /** A stall saves none of its transaction, so a skip holds for that one's earlier records too. */
  private Set<ConsumerRecord<byte[], byte[]>> skippedIn(List<SourceBatch.Event> wave) {
    Set<ConsumerRecord<byte[], byte[]>> records = new HashSet<>();
    for (int at = 0; at < wave.size(); at++) {
      SourceBatch.Event named = wave.get(at);
      if (named.record().offset() == skipped.getOrDefault(named.record().partition(), -1L)) {
        wave.subList(0, at + 1).stream()
            .filter(event -> event.transaction() == named.transaction())
            .forEach(event -> records.add(event.record()));
      }
    }
    return records;
  }

  private boolean leavesOldRow(
      SourceBatch.Event event,
      SqlException why,
      Map<List<@Nullable Object>, Long> revisions,
      boolean isFirst) {
    Decoder.Needs needs = event.effect().needs();
    if (ReplicaIdentity.isKeyNotSent(why) && event.record().value() != null) {
      // The key names no row, so only the old row's other values can find it.
      Decoder.Expected old = needs.expected();
      if (old == null || (!old.cells().isEmpty() && (!isFirst || lookup.hasRowWith(old.cells())))) {
        return true;
      }
    }
    // A record whose key cannot be read may be for any row, even one that is unread in another
    // partition.
    if (targets(event).anyMatch(row -> keyOf(row).contains(null))) {
      return !isFirst || source.partitions() > 1 || lookup.hasRowWith(Map.of());
    }
    return targets(event)
        .anyMatch(row -> {
          Long stored = revisions.get(keyOf(row));
          return stored != null && (needs.isRevisionInDoubt() || !loses(row, stored));
        });
  }

  private static Stream<@Nullable Object[]> targets(SourceBatch.Event event) {
    return event.error() != null
        ? event.targets().stream()
        : Stream.of(event.effect().deleted(), event.effect().stored()).filter(Objects::nonNull);
  }

  /** For each key with a row that is not just waiting to expire, that row's revision or 0. */
  private Map<List<@Nullable Object>, Long> storedRevisions(
      List<List<@Nullable Object>> keys, long clockMicros) {
    Map<List<@Nullable Object>, Long> revisions = new HashMap<>();
    TableOptions.Retention retention = table.options().retention().orElse(null);
    for (int from = 0; from < keys.size(); ) {
      List<List<@Nullable Object>> rest = keys.subList(from, keys.size());
      StoredRows.Found found =
          lookup.find(count -> new ArrayList<>(rest.subList(0, Math.min(count, rest.size()))));
      for (int at = 0; at < found.rows().size(); at++) {
        @Nullable Object[] row = found.rows().row(at).toArray();
        if (retention == null || !retention.isTooOld(row, clockMicros)) {
          revisions.put(keyOf(row), revisionOf(row));
        }
      }
      from += found.keys().size();
    }
    return revisions;
  }

  private void apply(Decoder.Effect effect, Map<List<@Nullable Object>, Long> revisions) {
    @Nullable Object[] deleted = effect.deleted();
    if (deleted != null) {
      revisions.computeIfPresent(
          keyOf(deleted), (_, stored) -> loses(deleted, stored) ? stored : null);
    }
    // A change of key may copy the old row to the new key before its create comes.
    Stream.of(effect.needs().movesTo(), effect.stored())
        .filter(Objects::nonNull)
        .forEach(row -> revisions.merge(keyOf(row), revisionOf(row), Math::max));
  }

  private boolean loses(@Nullable Object[] row, long stored) {
    OptionalInt column = table.options().revision();
    return column.isPresent() && row[column.getAsInt()] instanceof Long given && given < stored;
  }

  private long revisionOf(@Nullable Object[] row) {
    OptionalInt column = table.options().revision();
    return column.isPresent() && row[column.getAsInt()] instanceof Long given ? given : 0;
  }

  private List<@Nullable Object> keyOf(@Nullable Object[] row) {
    return StoredRows.keyOf(table, row);
  }
}
