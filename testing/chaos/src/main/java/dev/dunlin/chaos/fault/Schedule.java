package dev.dunlin.chaos.fault;

import dev.dunlin.chaos.fault.ProcessFaults.Damage;
import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Recorder;
import dev.dunlin.chaos.load.Load;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Applies seeded faults. Each starts on a whole cluster and takes data from at most two nodes, so
 * that a run stays inside the promise.
 */
public final class Schedule {
  private static final int CALM_MILLIS_MIN = 2000;

  private final Cluster cluster;
  private final Recorder recorder;
  private final Scene scene;

  public Schedule(Cluster cluster, Load load, Recorder recorder, long seed) {
    this.cluster = cluster;
    this.recorder = recorder;
    // The first draws of java.util.Random are alike for seeds that are close.
    scene = new Scene(cluster, load, recorder, new Random(new SplittableRandom(seed).nextLong()));
  }

  /**
   * Goes through the kinds in shuffled rounds until the time is up. If all nodes may be killed,
   * that also comes last, so that the last reads show what the disks hold.
   *
   * @return false if the cluster did not recover
   */
  public boolean run(List<FaultKind> kinds, Duration length)
      throws IOException, InterruptedException {
    long end = recorder.now() + length.toNanos() / 1000;
    List<FaultKind> round = new ArrayList<>();
    try {
      for (rest(); recorder.now() < end; rest()) {
        if (round.isEmpty()) {
          round.addAll(kinds);
          Collections.shuffle(round, scene.random);
        }
        if (!round.isEmpty()) {
          apply(round.removeLast());
        }
      }
      if (kinds.contains(FaultKind.KILL_ALL)) {
        apply(FaultKind.KILL_ALL);
        rest();
      }
      return true;
    } catch (Scene.Stuck e) {
      recorder.breach(Promise.RECOVERS_UNAIDED, String.valueOf(e.getMessage()));
      return false;
    }
  }

  /** Records the crash of any node that has not been looked at since. */
  public void reportCrashes() throws InterruptedException {
    cluster.kill(cluster.ended());
  }

  private void rest() throws IOException, InterruptedException, Scene.Stuck {
    scene.awaitWhole();
    Thread.sleep(CALM_MILLIS_MIN + scene.random.nextInt(CALM_MILLIS_MIN));
    scene.awaitWhole();
  }

  private void apply(FaultKind kind) throws IOException, InterruptedException, Scene.Stuck {
    ProcessFaults processes = new ProcessFaults(scene, cluster);
    LinkFaults links = new LinkFaults(scene, cluster);
    MemberFaults members = new MemberFaults(scene, cluster);
    switch (kind) {
      case KILL -> processes.kill(scene.pick(1));
      case RESTART -> processes.restart(scene.pick(1));
      case ROLLING -> processes.restartInTurn(scene.pickFew());
      case KILL_SEVERAL ->
          processes.kill(scene.pick(2 + scene.random.nextInt(cluster.members().size() - 2)));
      case KILL_ALL -> processes.restart(cluster.members());
      case KILL_AGAIN -> processes.killAgain();
      case PAUSE -> processes.pause(scene.pickFew());
      case STUTTER -> processes.stutter();
      case LEADERS -> processes.pauseLeaders();
      case EMPTY_DISK -> processes.spoil(Damage.EMPTY);
      case OLD_DISK -> processes.spoil(Damage.OLD);
      case FLIPPED_BIT -> processes.spoil(Damage.FLIPPED);
      case COLD_START -> processes.coldStart();
      case ROLLBACK -> {
        if (scene.canSpare(2)) {
          processes.rollBackTwo();
        }
      }
      case PARTITION -> links.partition();
      case PARTIAL -> links.partial();
      case ONE_WAY -> links.oneWay();
      case LINKS -> links.links();
      case MIXED -> links.mixed();
      case JOIN -> {
        if (members.canJoin()) {
          members.join();
        }
      }
      case GROW -> {
        if (members.canJoin()) {
          members.grow();
        }
      }
      case DRAIN -> {
        if (members.canLeave()) {
          members.drain();
        }
      }
      case REMOVE -> {
        if (members.canLeave()) {
          members.remove();
        }
      }
    }
  }
}
