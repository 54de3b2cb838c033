package dev.dunlin.chaos.fault;

import dev.dunlin.chaos.history.Patience;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Nodes join and leave, by the commands that an operator would use. */
record MemberFaults(Scene scene, Cluster cluster) {
  boolean canJoin() {
    return !cluster.vacant().isEmpty();
  }

  boolean canLeave() {
    return scene.canSpare(1);
  }

  /** The address may be one that a member had before. */
  void join() throws IOException, InterruptedException, Scene.Stuck {
    int node = cluster.vacant().get(scene.random.nextInt(cluster.vacant().size()));
    scene.begin("join [" + node + "]");
    Folders.delete(cluster.launcher.folder(node));
    cluster.start(node);
    scene.awaitWhole();
    scene.end();
  }

  /** Every vacant place is taken at once, and a node is killed while shards split. */
  void grow() throws IOException, InterruptedException, Scene.Stuck {
    List<Integer> victim = scene.pick(1);
    scene.begin("join " + cluster.vacant() + " and kill " + victim);
    for (int node : cluster.vacant()) {
      Folders.delete(cluster.launcher.folder(node));
      cluster.start(node);
    }
    Thread.sleep(2000);
    scene.sleepUpTo(5000);
    cluster.kill(victim);
    scene.sleepUpTo(2000);
    cluster.start(victim.getFirst());
    scene.awaitWhole();
    scene.end();
  }

  void drain() throws IOException, InterruptedException, Scene.Stuck {
    int node = scene.pick(1).getFirst();
    scene.begin("drain [" + node + "]");
    leave("drain", node);
    cluster.kill(List.of(node));
  }

  /** The node is dead for good. */
  void remove() throws IOException, InterruptedException, Scene.Stuck {
    int node = scene.pick(1).getFirst();
    scene.begin("kill and remove [" + node + "]");
    cluster.kill(List.of(node));
    scene.sleepUpTo(4000);
    leave("remove-node", node);
  }

  private void leave(String command, int node)
      throws IOException, InterruptedException, Scene.Stuck {
    cluster.forget(node);
    String via = cluster.address(scene.pick(1).getFirst());
    List<String> failures = new CopyOnWriteArrayList<>();
    Thread operator =
        Thread.startVirtualThread(() ->
            cluster
                .launcher
                .command(command, cluster.network.advertised(node), "--connect", via)
                .ifPresent(failures::add));
    if (!operator.join(Patience.LIMIT)) {
      failures.add("it did not return");
      operator.interrupt();
    }
    if (!failures.isEmpty()) {
      throw new Scene.Stuck(
          command + " of node " + node + " through " + via + " failed: " + failures.getFirst());
    }
    scene.awaitWhole();
    scene.end();
  }
}
