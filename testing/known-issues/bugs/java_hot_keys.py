"""A Java client, 5 ms from its node, writes 5,000 rows a second, of which 35% revise 20 keys. None may wait long."""

import queue
import time

import pytest
from rig import expect, spawn
from rig.faults import relay
from rig.jvm import run_program

PROGRAM = """
import dev.dunlin.client.*;
import java.util.concurrent.locks.LockSupport;

void main(String[] given) throws Exception {
  int hotPercent = Integer.parseInt(given[1]);
  var slowest = new AtomicLong();
  var failed = new AtomicLong();
  var random = new Random(1);
  try (var client = DunlinClient.connect(List.of(given[0]), ClientOptions.DEFAULT.withLearnsMembers(false))) {
    TableWriter writer = client.table("t");
    writer.upsert(-1L, 0L).get();
    long start = System.nanoTime();
    for (long tick = 1; tick <= 5000 * Long.parseLong(given[2]); tick++) {
      LockSupport.parkNanos(start + tick * 200_000 - System.nanoTime());
      long sent = System.nanoTime();
      long key = random.nextInt(100) < hotPercent ? random.nextInt(20) : 100 + tick;
      writer.upsert(key, tick).whenComplete((_, error) -> {
        slowest.accumulateAndGet(System.nanoTime() - sent, Math::max);
        failed.addAndGet(error == null ? 0 : 1);
      });
    }
  }
  IO.println(slowest.get() / 1_000_000 + " " + failed);
}
"""


def delay(chunks, _):
    waiting = queue.SimpleQueue()

    def read():
        try:
            for chunk in chunks:
                waiting.put((time.monotonic() + 0.005, chunk))
        finally:
            waiting.put(None)

    spawn(read)
    for due, chunk in iter(waiting.get, None):
        time.sleep(max(0, due - time.monotonic()))
        yield chunk


@pytest.mark.race
def test(cluster):
    def write(hot_percent, seconds):
        return map(int, run_program(cluster, PROGRAM, cluster.address(10), str(hot_percent), str(seconds)).split())

    cluster.found(heap="768m")
    relay(cluster, 10, 0, delay)
    cluster.must("CREATE TABLE t (id BIGINT PRIMARY KEY, tick BIGINT)")
    slowest, failed = write(0, 20)
    assert slowest <= 5000 and not failed, "it is slow with no hot key too"
    slowest, failed = write(35, 90)
    expect(slowest <= 10_000 and not failed, f"the slowest answer took {slowest} ms, and {failed} rows failed")
