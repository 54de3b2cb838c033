package dev.dunlin.membership;

import dev.dunlin.core.Loop;

/**
 * The membership's clock, which runs slower in a large cluster. There, a false alarm is as many
 * times likelier as there are nodes, and holds up all of them. A vote takes longer too. Slowing the
 * clock stretches every wait alike, so they keep their order.
 */
final class TimeoutScale implements Loop {
  private static final int FULL_SPEED_MEMBERS_MAX = 64;
  private static final int HALF_SPEED_MEMBERS_MAX = 256;

  private final Loop real;
  private int slowdown = 1;
  private long changedMillis;
  private long changedRealMillis;

  TimeoutScale(Loop real) {
    this.real = real;
  }

  static int slowdown(int memberCount) {
    return memberCount <= FULL_SPEED_MEMBERS_MAX
        ? 1
        : memberCount <= HALF_SPEED_MEMBERS_MAX ? 2 : 3;
  }

  long toRealMillis(long millis) {
    return millis * slowdown;
  }

  void fitTo(int memberCount) {
    int wanted = slowdown(memberCount);
    if (wanted != slowdown) {
      changedMillis = nowMillis();
      changedRealMillis = real.nowMillis();
      slowdown = wanted;
    }
  }

  @Override
  public void execute(Runnable task) {
    real.execute(task);
  }

  @Override
  public long nowMillis() {
    return changedMillis + (real.nowMillis() - changedRealMillis) / slowdown;
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    real.schedule(toRealMillis(delayMillis), task);
  }
}
