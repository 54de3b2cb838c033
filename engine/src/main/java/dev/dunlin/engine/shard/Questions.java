package dev.dunlin.engine.shard;

import dev.dunlin.core.NodeId;
import dev.dunlin.engine.message.Allowance;
import dev.dunlin.engine.message.Message;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.store.Spiller;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Holds each question until the shard has finished its version, and then has it answered. */
final class Questions {
  private record Waiting(Message.Ask ask, Allowance allowance) {}

  private final Answers answers;
  private final Spiller spiller;
  private final Turns turns;
  private final BiConsumer<NodeId, Message.Reply> reply;
  private final List<Waiting> waiting = new ArrayList<>();
  private long finished;
  private @Nullable Rules finishedRules;
  private boolean readQueued;

  Questions(
      Answers answers, Spiller spiller, Turns turns, BiConsumer<NodeId, Message.Reply> reply) {
    this.answers = answers;
    this.spiller = spiller;
    this.turns = turns;
    this.reply = reply;
  }

  /** The shard has finished an epoch. Nothing is answered before {@link #answerWaiting}. */
  void finished(long epoch, Rules rules) {
    finished = epoch;
    finishedRules = rules;
  }

  void ask(Message.Ask ask, Allowance allowance) {
    waiting.add(new Waiting(ask, allowance));
    answerWaiting();
  }

  /** Answers at once if the version is finished, and otherwise asks from the back of the queue. */
  void lookUp(Message.Ask ask, Allowance allowance) {
    Rules rules = finishedRules;
    if (rules != null && ask.version() <= finished) {
      reply.accept(ask.gateway(), answers.answer(ask, rules, allowance));
    } else {
      turns.submit(() -> ask(ask, allowance));
    }
  }

  void dropAll() {
    waiting.clear();
    answers.dropLongReads();
  }

  void answerWaiting() {
    Rules rules = finishedRules;
    for (Iterator<Waiting> asks = waiting.iterator(); rules != null && asks.hasNext(); ) {
      Waiting next = asks.next();
      Message.Ask ask = next.ask();
      if (ask.version() <= finished) {
        asks.remove();
        if (spiller.diskBytes() == 0) {
          reply.accept(ask.gateway(), answers.answer(ask, rules, next.allowance()));
        } else {
          answers
              .begin(ask, rules, next.allowance())
              .ifPresent(now -> reply.accept(ask.gateway(), now));
        }
      }
    }
    if (answers.hasLongReads() && !readQueued) {
      readQueued = true;
      turns.addSlice(() -> {
        readQueued = false;
        answers.advance(reply);
        answerWaiting();
      });
    }
  }
}
