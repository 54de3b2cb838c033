package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedCallsTest {
  @Test
  void aCrowdSharesACallThatBeginsAfterItHasAsked() {
    List<CompletableFuture<Integer>> calls = new ArrayList<>();
    SharedCalls<Integer> shared = new SharedCalls<>(Runnable::run, calls::add);
    List<CompletableFuture<Integer>> askers =
        Stream.generate(CompletableFuture<Integer>::new).limit(100).toList();
    askers.forEach(shared::ask);
    assertThat(calls).hasSize(4);

    calls.getFirst().completeExceptionally(new IllegalStateException());
    assertThat(askers.getFirst()).isCompletedExceptionally();
    assertThat(askers.subList(1, 100)).noneMatch(CompletableFuture::isDone);

    assertThat(calls).hasSize(5);
    calls.getLast().complete(5);
    assertThat(askers.subList(4, 100)).allMatch(asker -> asker.resultNow() == 5);
  }
}
