package dev.dunlin.engine.api;

import dev.dunlin.plan.StagedName;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The names of the staged tables that this node's sessions may yet finish. Any thread may call. */
public final class StagedNames {
  private final long process;
  private final AtomicLong serials = new AtomicLong();
  private final Set<StagedName> held = ConcurrentHashMap.newKeySet();

  public StagedNames(long process) {
    this.process = process;
  }

  public StagedName take() {
    StagedName name = new StagedName(process, serials.incrementAndGet());
    held.add(name);
    return name;
  }

  /** The node drops any table that has this name now, or gets it later. */
  public void release(StagedName name) {
    held.remove(name);
  }

  public boolean isOwn(StagedName name) {
    return name.process() == process;
  }

  public boolean isReleased(StagedName name) {
    return isOwn(name) && !held.contains(name);
  }
}
