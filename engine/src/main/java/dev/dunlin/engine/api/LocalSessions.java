package dev.dunlin.engine.api;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/** This node's SQL sessions, which any node may list or cancel. Any thread may call. */
public final class LocalSessions {
  /** Both calls come on the event loop, and must not block. */
  public interface Member {
    Activity activity();

    void cancel();
  }

  private final Map<Long, Member> byProcessId = new ConcurrentHashMap<>();

  public void add(long processId, Member session) {
    byProcessId.put(processId, session);
  }

  public void remove(long processId, Member session) {
    byProcessId.remove(processId, session);
  }

  /** Lists all. Given a process id, it cancels that session's statement, and lists it alone. */
  public List<Activity> answer(OptionalLong toCancel) {
    if (toCancel.isEmpty()) {
      return byProcessId.values().stream().map(Member::activity).toList();
    }
    Member session = byProcessId.get(toCancel.getAsLong());
    if (session == null) {
      return List.of();
    }
    session.cancel();
    return List.of(session.activity());
  }
}
