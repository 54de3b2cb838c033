package dev.dunlin.engine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.KeySamples;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.dataflow.SlicedScan;
import dev.dunlin.engine.message.Allowance;
import dev.dunlin.engine.message.HotKeys;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Question;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.engine.message.Uses;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.engine.rules.Lookup;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.operators.OneOff;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.Violations;
import dev.dunlin.store.Probe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Answers gateways' questions from one shard's state, at versions that it has finished. */
final class Answers {

  private final Shard shard;
  private final KeySamples samples;
  private final Tables tables;
  private final ShardFlow flow;
  private final History kept;
  private final Deque<LongRead> longReads = new ArrayDeque<>();
  private long forgottenBefore;

  Answers(Shard shard, Tables tables, ShardFlow flow, History kept, KeySamples samples) {
    this.samples = samples;
    this.shard = shard;
    this.tables = tables;
    this.flow = flow;
    this.kept = kept;
  }

  /** Returns the version before which it has let go. A long read holds that back. */
  long forgetBefore(long version) {
    forgottenBefore = Math.max(forgottenBefore, version);
    long unread =
        longReads.stream().mapToLong(read -> read.ask.version()).reduce(version, Math::min);
    tables.forgetBefore(unread);
    flow.forgetBefore(unread);
    return unread;
  }

  /** As {@link #answer}, but a scan is left to {@link #advance}, and then has no reply yet. */
  Optional<Message.Reply> begin(Message.Ask ask, Rules rules, Allowance allowance) {
    try {
      if (!(ask.question() instanceof Question.Rows rows)
          || rows.fragments().isEmpty()
          || !rows.fragments().stream().allMatch(fragment -> canBeSliced(fragment, rules))) {
        return Optional.of(answer(ask, rules, allowance));
      }
      List<LongRead.Slices> inputs =
          rows.fragments().stream()
              .map(fragment -> slices(scanOf(fragment), ask.version(), rules.catalog()))
              .toList();
      longReads.add(new LongRead(ask, rows.fragments(), inputs, allowance));
      return Optional.empty();
    } catch (RuntimeException failure) {
      return Optional.of(new Message.Failed(ask.ticket(), SqlException.of(failure)));
    }
  }

  boolean hasLongReads() {
    return !longReads.isEmpty();
  }

  void dropLongReads() {
    longReads.clear();
  }

  /** Does a slice of the next long read, and replies if that ends it. */
  void advance(BiConsumer<NodeId, Message.Reply> reply) {
    LongRead read = longReads.poll();
    if (read == null) {
      return;
    }
    try {
      if (read.advance()) {
        longReads.add(read);
      } else {
        reply.accept(
            read.ask.gateway(), new Message.Answered(read.ask.ticket(), shard.id(), read.answer));
      }
    } catch (RuntimeException failure) {
      reply.accept(
          read.ask.gateway(), new Message.Failed(read.ask.ticket(), SqlException.of(failure)));
    }
  }

  /** {@code rules} are those of the last finished epoch. */
  Message.Reply answer(Message.Ask ask, Rules rules, Allowance allowance) {
    long version = ask.version();
    try {
      return new Message.Answered(
          ask.ticket(),
          shard.id(),
          switch (ask.question()) {
            case Question.Rows rows -> rows(rows.fragments(), version, rules, allowance);
            case Question.Samples _ ->
                List.of(Tagged.of(0, HotKeys.ofShard(samples.recent(version), rules.plan())));
            case Question.Uses _ -> List.of(Tagged.of(0, Uses.ofShard(flow.uses())));
            // The hub has those.
            case Question.Notes _ -> List.of();
            case Question.History history -> history(history, version, rules, allowance);
            case Question.Difference difference -> difference(difference, version, rules);
          });
    } catch (RuntimeException failure) {
      // A question changes no state, so even a bug in answering one only fails it.
      return new Message.Failed(ask.ticket(), SqlException.of(failure));
    }
  }

  private List<Tagged> rows(List<Rel> fragments, long version, Rules rules, Allowance allowance) {
    List<Tagged> answer = new ArrayList<>();

    for (int i = 0; i < fragments.size(); i++) {
      Optional<Probe> keys = Lookup.of(fragments.get(i), rules).map(lookup -> lookup.within(shard));
      for (Batch rows :
          OneOff.run(
              fragments.get(i), (scan, out) -> scan(scan, version, keys, rules.catalog(), out))) {
        answer.add(Tagged.of(i, rows));
        allowance.take(answer.getLast());
      }
    }
    return answer;
  }

  private List<Tagged> history(
      Question.History question, long version, Rules rules, Allowance allowance) {
    List<Tagged> changes =
        kept.between(question.relation(), question.after(), version, rules.watches())
            .orElseThrow(() -> Violations.notKept(question.after()));
    changes.forEach(allowance::take);
    return changes;
  }

  private List<Tagged> difference(Question.Difference question, long version, Rules rules) {
    CatalogVersion catalog = rules.catalog();
    Rel.Scan relation =
        catalog.findByOrigin(question.relation()).orElseThrow(Violations::dropped).scan();
    if (canBeSliced(relation, rules)) {
      LongRead.Slices before = slices(relation, question.after(), catalog);
      LongRead.Slices after = slices(relation, version, catalog);
      return List.of(Tagged.of(version, before.changesTo(after, relation.types())));
    }
    List<Batch> both = new ArrayList<>(List.of(Batch.empty(relation.types())));
    scan(relation, question.after(), Optional.empty(), catalog, rows -> both.add(rows.negate()));
    scan(relation, version, Optional.empty(), catalog, both::add);
    return List.of(Tagged.of(version, Folding.consolidate(Batch.concat(both))));
  }

  private void scan(
      Rel.Scan scan,
      long version,
      Optional<Probe> keys,
      CatalogVersion catalog,
      Consumer<Batch> out) {
    RelationId relation = scan.relation();
    requireKept(relation, version, catalog);
    if (catalog.isTable(relation)) {
      tables.scan(scan, version, keys, out);
    } else if (!flow.scan(relation, version, keys, out)) {
      // The flow has gone on to an epoch without the view. The client's next try finds out why.
      throw Violations.replaced(catalog.require(relation).name());
    }
  }

  private void requireKept(RelationId relation, long version, CatalogVersion catalog) {
    // A suspended view has only one version, and keeps it.
    long oldest = flow.isSuspended(relation) ? 0 : forgottenBefore;
    if (version < Math.max(oldest, catalog.firstVersion(relation))) {
      throw Violations.notKept(version);
    }
  }

  private boolean canBeSliced(Rel fragment, Rules rules) {
    RelationId relation = scanOf(fragment).relation();
    return Lookup.of(fragment, rules).isEmpty()
        && (rules.catalog().isTable(relation) || flow.isLive(relation));
  }

  private LongRead.Slices slices(Rel.Scan scan, long version, CatalogVersion catalog) {
    requireKept(scan.relation(), version, catalog);
    if (catalog.isTable(scan.relation())) {
      return tables.scanInSlices(scan, version);
    }
    SlicedScan view = flow.scanInSlices(scan.relation(), version);
    return rows -> {
      view.advance(rows);
      return !view.isDone();
    };
  }

  private static Rel.Scan scanOf(Rel fragment) {
    return fragment instanceof Rel.Scan scan ? scan : scanOf(Rels.inputs(fragment).getFirst());
  }
}
