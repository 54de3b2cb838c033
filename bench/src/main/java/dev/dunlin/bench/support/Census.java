package dev.dunlin.bench.support;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.MemberInfo;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.core.SqlException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the nodes of a cluster as they are now, since some may have died or joined during a run.
 */
public final class Census {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private Census() {}

  /**
   * What each live member that owns a shard, or serves clients, says of itself, by address. Empty
   * if no contact answers.
   */
  public static Map<String, NodeInfo> take(List<String> contacts) {
    List<MemberInfo> up =
        contacts.stream()
            .map(Census::ask)
            .flatMap(Optional::stream)
            .filter(info -> info.member(info.node()).filter(MemberInfo::up).isPresent())
            .limit(1)
            .flatMap(info -> info.roster().stream())
            .filter(MemberInfo::up)
            .toList();
    List<CompletableFuture<Optional<NodeInfo>>> answers =
        up.stream()
            .map(MemberInfo::address)
            .map(address ->
                CompletableFuture.supplyAsync(() -> ask(address), Thread::startVirtualThread))
            .toList();
    Map<String, NodeInfo> nodes = new LinkedHashMap<>();
    for (int i = 0; i < up.size(); i++) {
      MemberInfo member = up.get(i);
      answers
          .get(i)
          .join()
          .filter(info -> member.owned() > 0 || info.ready())
          .ifPresent(info -> nodes.put(member.address(), info));
    }
    return nodes;
  }

  /** Their addresses, of which there is at least one. */
  public static List<String> addresses(List<String> contacts) {
    List<String> found = List.copyOf(take(contacts).keySet());
    if (found.isEmpty()) {
      throw new BenchException(
          "no live member of a cluster answers at " + String.join(", ", contacts));
    }
    return found;
  }

  /** What one node says of itself, if it answers. */
  public static Optional<NodeInfo> ask(String address) {
    try {
      return Optional.of(DunlinClient.status(address, TIMEOUT));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }
}
