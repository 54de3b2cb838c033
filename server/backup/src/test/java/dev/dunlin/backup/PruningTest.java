package dev.dunlin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Backups and prunes that cut into each other before any request, or stop there for good. */
class PruningTest {
  private static final int SEEDS = Integer.getInteger("seeds", 100);
  private static final int STEPS = 40;
  private static final int DEPTH_MAX = 2;

  @Test
  void everyFinishedBackupHasAllItsFilesAndALastPruneLeavesNoOthers() throws InterruptedException {
    int givenUp = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      World world = new World(seed);
      for (int step = 0; step < STEPS; step++) {
        world.step();
      }
      world.finish();
      givenUp += world.givenUpCount;
    }
    assertThat(givenUp).isPositive();
  }

  /** A prune that looked just before the claim may be about to delete the first backup's files. */
  @Test
  void aBackupTakesFilesFromTheNewestThatIsFinishedOnceItIsClaimed() {
    World world = new World(0);
    world.depth = DEPTH_MAX + 1;
    world.end(world.claim());
    Running second = world.claim();
    world.beforeNextCreate = () -> world.end(second);
    assertThat(world.claim().claim().base()).map(BackupManifest::version).contains(2L);
  }

  /** A backup between its claim and its manifest. */
  private record Running(Repository.Claim claim, List<BackupManifest.Entry> saved) {}

  private static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private static final class World implements Place {
    int givenUpCount;
    Runnable beforeNextCreate = () -> {};

    private final int seed;
    private final SplittableRandom random;
    private final Thread thread = Thread.currentThread();
    private final NavigableMap<String, byte[]> files = new ConcurrentSkipListMap<>();
    private final Repository repository = new Repository(this);
    private final List<Running> running = new ArrayList<>();
    private int depth;
    private int newestFinished;

    World(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
    }

    void step() throws InterruptedException {
      depth++;
      try {
        switch (random.nextInt(running.isEmpty() ? 3 : 7)) {
          case 0 -> running.add(claim());
          case 1 -> end(save(save(claim())));
          case 2 -> {
            if (newestFinished > 0) {
              var _ = Pruning.run(this, random.nextInt(1, 3), _ -> {});
            }
          }
          case 3, 4 -> running.add(save(running.remove(random.nextInt(running.size()))));
          default -> end(running.remove(random.nextInt(running.size())));
        }
      } catch (Crash _) {
        // That command has ended.
      } catch (BackupException refusal) {
        assertThat(refusal.getMessage()).containsAnyOf("exists", "given this backup up");
        givenUpCount += refusal.getMessage().contains("given") ? 1 : 0;
      } finally {
        depth--;
      }
      checkWhole();
    }

    void finish() throws InterruptedException {
      depth = DEPTH_MAX + 1;
      end(save(claim()));
      var _ = Pruning.run(this, 1, _ -> {});
      assertThat(list(Repository.DATA))
          .as("seed " + seed)
          .hasSameElementsAs(
              repository.find(Optional.empty()).manifest().files().stream()
                  .map(BackupManifest.Entry::name)
                  .toList());
    }

    private Running claim() {
      return new Running(
          repository.claim(Long.toHexString(random.nextLong()), "c"), new ArrayList<>());
    }

    /** There are few contents, so they leave a series of backups and come back. */
    private Running save(Running backup) {
      Map<String, BackupManifest.Entry> earlier = new HashMap<>();
      backup
          .claim()
          .base()
          .ifPresent(base -> base.files().forEach(file -> earlier.put(file.sha256(), file)));
      byte[] contents = {(byte) random.nextInt(4)};
      backup
          .saved()
          .add(repository.files.save(backup.claim().number(), contents, earlier, new AtomicLong()));
      return backup;
    }

    private void end(Running backup) {
      List<BackupManifest.Entry> saved =
          backup.saved().isEmpty() ? save(backup).saved() : backup.saved();
      int number = backup.claim().number();
      repository.finish(
          number, new BackupManifest("id", "c", number, "", saved.getFirst(), saved, List.of()));
      newestFinished = Math.max(newestFinished, number);
    }

    private void checkWhole() {
      int before = depth;
      depth = DEPTH_MAX + 1;
      List<Repository.Finished> all =
          newestFinished == 0 ? List.of() : repository.finished().toList();
      for (Repository.Finished backup : all) {
        for (BackupManifest.Entry file : backup.manifest().files()) {
          assertThat(files.containsKey(file.name()))
              .as("seed %d: %d has %s", seed, backup.number(), file)
              .isTrue();
        }
      }
      assertThat(all.isEmpty() ? 0 : all.getLast().number())
          .as("seed " + seed)
          .isEqualTo(newestFinished);
      depth = before;
    }

    /** Comes before each request. A prune's last deletes run on other threads, undisturbed. */
    private void cutIn() {
      if (!Thread.currentThread().equals(thread) || depth > DEPTH_MAX) {
        return;
      }
      if (random.nextInt(100) == 0) {
        throw new Crash();
      }
      for (int steps = random.nextInt(25) == 0 ? random.nextInt(1, 8) : 0; steps > 0; steps--) {
        try {
          step();
        } catch (InterruptedException e) {
          throw new AssertionError(e);
        }
      }
    }

    @Override
    public boolean isEmpty() {
      return files.isEmpty();
    }

    @Override
    public void create(String name, byte[] contents) {
      cutIn();
      Runnable scripted = beforeNextCreate;
      beforeNextCreate = () -> {};
      scripted.run();
      if (files.putIfAbsent(name, contents) != null) {
        throw new BackupException(name + " exists");
      }
    }

    @Override
    public Optional<byte[]> read(String name) {
      cutIn();
      return Optional.ofNullable(files.get(name));
    }

    @Override
    public Optional<byte[]> read(String name, long offset, int length) {
      return read(name).map(all -> Arrays.copyOfRange(all, (int) offset, (int) offset + length));
    }

    @Override
    public OptionalLong length(String name) {
      return read(name).stream().mapToLong(bytes -> bytes.length).findFirst();
    }

    @Override
    public void put(String name, byte[] contents) {
      cutIn();
      files.put(name, contents);
    }

    @Override
    public List<String> list(String start) {
      cutIn();
      return files.keySet().stream().filter(name -> name.startsWith(start)).toList();
    }

    @Override
    public void delete(String name) {
      cutIn();
      files.remove(name);
    }

    @Override
    public Map<String, String> settings() {
      return Map.of();
    }

    @Override
    public void close() {}
  }
}
