package dev.dunlin.engine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.KeySamples;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.engine.message.Allowance;
import dev.dunlin.engine.message.HotKeys;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.message.Question;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.engine.rules.CatalogVersion;
import dev.dunlin.engine.rules.Lookup;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.operators.OneOff;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Violations;
import dev.dunlin.store.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Answers gateways' questions from one shard's state, at versions that it has finished. */
final class Answers {

  private final Shard shard;
  private final KeySamples samples;
  private final Tables tables;
  private final ShardFlow flow;
  private final History kept;
  private long forgottenBefore;

  Answers(Shard shard, Tables tables, ShardFlow flow, History kept, KeySamples samples) {
    this.samples = samples;
    this.shard = shard;
    this.tables = tables;
    this.flow = flow;
    this.kept = kept;
  }

  void forgetBefore(long version) {
    forgottenBefore = Math.max(forgottenBefore, version);
    tables.forgetBefore(version);
    flow.forgetBefore(version);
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
            case Question.History history -> history(history, version, rules, allowance);
            case Question.Difference difference -> difference(difference, version, rules.catalog());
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

  private List<Tagged> difference(
      Question.Difference question, long version, CatalogVersion catalog) {
    Rel.Scan relation =
        catalog.findByOrigin(question.relation()).orElseThrow(Violations::dropped).scan();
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
    // A suspended view has only one version, and keeps it.
    long oldest = flow.isSuspended(relation) ? 0 : forgottenBefore;
    if (version < Math.max(oldest, catalog.firstVersion(relation))) {
      throw Violations.notKept(version);
    }
    if (catalog.isTable(relation)) {
      tables.scan(scan, version, keys, out);
    } else if (!flow.scan(relation, version, keys, out)) {
      // The flow has gone on to an epoch without the view. The client's next try finds out why.
      throw Violations.replaced(catalog.require(relation).name());
    }
  }
}
