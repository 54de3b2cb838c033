package dev.dunlin.dataflow;

import java.util.IdentityHashMap;
import java.util.function.ObjLongConsumer;

/**
 * The CPU time of the calls that one operator has made. Only those are timed that could be slow:
 * functions that run row by row, and expressions of very many calls.
 */
final class TimedCalls {
  private static final class Call {
    long nanos;
    long totalNanosAtStart;
  }

  private final IdentityHashMap<Object, Call> calls = new IdentityHashMap<>(4);
  private long totalNanos;

  void begin(Object call) {
    find(call).totalNanosAtStart = totalNanos;
  }

  /** A large call's time includes that of the timed calls within it, which have ended already. */
  void end(Object call, long nanos) {
    Call timed = find(call);
    long ownNanos = Math.max(0, nanos - (totalNanos - timed.totalNanosAtStart));
    timed.nanos += ownNanos;
    totalNanos += ownNanos;
  }

  long totalNanos() {
    return totalNanos;
  }

  void forEach(ObjLongConsumer<Object> action) {
    calls.forEach((call, timed) -> action.accept(call, timed.nanos));
  }

  private Call find(Object call) {
    return calls.computeIfAbsent(call, _ -> new Call());
  }
}
