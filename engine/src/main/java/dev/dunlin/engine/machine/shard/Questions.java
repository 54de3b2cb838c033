package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.Allowance;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Holds each question until the shard has finished its version, and then has it answered. */
final class Questions {
  private record Waiting(Message.Ask ask, List<RelationId> relations, Allowance allowance) {}

  private final Answers answers;
  private final Turns turns;
  private final BiConsumer<NodeId, Message.Reply> reply;
  private final LongReads reads;
  private final BiFunction<List<RelationId>, Long, Optional<EpochCatalog>> rulesIfReadable;
  private final CatchUps catchUps = new CatchUps();
  private final List<Waiting> waiting = new ArrayList<>();
  private long finished;
  private @Nullable EpochCatalog finishedRules;

  /** {@code rulesIfReadable} tells whether some relations have an epoch that others still lack. */
  Questions(
      ShardId shard,
      Answers answers,
      Turns turns,
      BiConsumer<NodeId, Message.Reply> reply,
      BiFunction<List<RelationId>, Long, Optional<EpochCatalog>> rulesIfReadable) {
    this.rulesIfReadable = rulesIfReadable;
    this.answers = answers;
    this.turns = turns;
    this.reply = reply;
    reads = new LongReads(shard, turns, reply);
  }

  /** The shard has finished an epoch. Nothing is answered before {@link #answerWaiting}. */
  void finished(long epoch, EpochCatalog epochCatalog) {
    if (finishedRules != null && !finishedRules.catalog().equals(epochCatalog.catalog())) {
      reads.failDropped(epochCatalog.catalog());
    }
    finished = epoch;
    finishedRules = epochCatalog;
  }

  /** Returns the version before which it has let go. Long reads and catch-ups hold that back. */
  long forgetBefore(long horizon) {
    long version = catchUps.oldestKept(horizon);
    long unread = reads.oldestUnscanned(version);
    answers.forgetBefore(version, unread);
    return unread;
  }

  void ask(Message.Ask ask, Allowance allowance) {
    Predicate<Message.Ask> isSame =
        other -> other.ticket() == ask.ticket() && other.gateway().equals(ask.gateway());
    if (ask.question() instanceof Question.Withdrawal) {
      drop(isSame);
    } else if (ask.question() instanceof Question.More(int partsTaken)) {
      reads.goOn(isSame, partsTaken);
    } else {
      List<Rel> fragments =
          ask.question() instanceof Question.Rows rows ? rows.fragments() : List.of();
      waiting.add(
          new Waiting(
              ask,
              fragments.stream().flatMap(rel -> Rels.relations(rel).stream()).toList(),
              allowance));
      answerWaiting();
    }
  }

  /** Answers at once if the version is finished, and otherwise asks from the back of the queue. */
  void lookUp(Message.Ask ask, Allowance allowance) {
    EpochCatalog epochCatalog = finishedRules;
    if (epochCatalog != null
        && ask.version() <= finished
        && !(ask.question() instanceof Question.Withdrawal
            || ask.question() instanceof Question.More)) {
      answer(ask, epochCatalog, allowance);
    } else {
      turns.submit(() -> ask(ask, allowance));
    }
  }

  void failReadsBefore(long version) {
    reads.failBefore(version);
    catchUps.giveUpBefore(version);
  }

  void dropAllOf(NodeId gateway) {
    drop(ask -> ask.gateway().equals(gateway));
  }

  void dropAll() {
    drop(_ -> true);
  }

  void abandon() {
    reads.abandon();
  }

  void answerWaiting() {
    for (Iterator<Waiting> asks = waiting.iterator(); asks.hasNext(); ) {
      Waiting next = asks.next();
      EpochCatalog epochCatalog = rulesFor(next);
      if (epochCatalog != null) {
        asks.remove();
        answer(next.ask(), epochCatalog, next.allowance());
      }
    }
  }

  /** The rules to answer by, once it can be answered. A read waits only for what it reads. */
  private @Nullable EpochCatalog rulesFor(Waiting question) {
    long version = question.ask().version();
    if (version <= finished) {
      return finishedRules;
    }
    return !(question.ask().question() instanceof Question.Rows)
        ? null
        : rulesIfReadable.apply(question.relations(), version).orElse(null);
  }

  private void drop(Predicate<Message.Ask> isMeant) {
    waiting.removeIf(each -> isMeant.test(each.ask()));
    reads.cancel(isMeant);
  }

  private void answer(Message.Ask ask, EpochCatalog epochCatalog, Allowance allowance) {
    if (!(ask.question() instanceof Question.Rows rows)) {
      Message.Reply answer = answers.answer(ask, epochCatalog, allowance);
      if (ask.question() instanceof Question.Difference && answer instanceof Message.Answered) {
        catchUps.keep(ask.version());
      }
      reply.accept(ask.gateway(), answer);
      return;
    }
    LongRead read;
    try {
      read = answers.begin(ask, rows.fragments(), epochCatalog, allowance);
    } catch (RuntimeException failure) {
      reply.accept(ask.gateway(), new Message.Failed(ask.ticket(), SqlException.of(failure)));
      return;
    }
    reads.start(read);
  }
}
