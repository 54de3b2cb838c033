package dev.dunlin.node;

import com.sun.management.OperatingSystemMXBean;
import dev.dunlin.connect.kafka.ConnectorHost;
import dev.dunlin.connect.sink.WebhookHistory;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.Engine;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Roster;
import dev.dunlin.serve.ClientServer;
import dev.dunlin.serve.login.Verifier;
import dev.dunlin.serve.monitor.Monitor;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** An engine with real threads, sockets and files around it. */
public final class RunningNode implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(RunningNode.class.getName());

  /** A node that leaves may be the only one that knows the roster which says so. */
  private static final long FAREWELL_MILLIS = 1000;

  /** Enough to send on the roster that a hand-over ends with. */
  private static final long LAST_WORDS_MILLIS = 50;

  /** Service managers kill a process that takes much longer to stop. */
  private static final long HANDOVER_SECONDS_MAX = 60;

  /**
   * Caps the caches, so that a fault test with few rows evicts and reads from disk. It gains no
   * speed, and what it costs was not measured. It is off because the heap's size gives a better
   * bound. Set it only in tests. See journal/operators-as-caches.md.
   */
  private static final String HOT_BYTES_PROPERTY = "dunlin.hotBytes";

  private static final int FAILURE_EXIT_CODE = 70;

  private final NodeOptions options;
  private final Compression.Totals linkTotals = new Compression.Totals();
  private final Guard guard;

  /** What {@link #close} closes, the newest first. */
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  private final CompletableFuture<Engine> engine = new CompletableFuture<>();
  private final CountDownLatch left = new CountDownLatch(1);
  private Consumer<Runnable> askHandover = Runnable::run;

  /** From the start of an accepted copy until the pause of its tables' expiry is logged. */
  private volatile boolean holdsExpiry;

  private RunningNode(NodeOptions options, Consumer<Throwable> onFailure) {
    this.options = options;
    guard =
        new Guard(failure -> {
          // While the node starts, its starter hears of a failure instead.
          if (!engine.completeExceptionally(failure)) {
            onFailure.accept(failure);
          }
        });
  }

  /** Starts a node that halts the process if it fails. */
  public static RunningNode start(NodeOptions options) throws IOException, InterruptedException {
    return start(options, RunningNode::halt);
  }

  /**
   * Returns once the node answers clients. With a new folder, that is after it has found its
   * cluster. It takes writes later, once its status says that it is ready.
   *
   * @param onFailure hears of a broken invariant or a failed disk. The node does nothing after it
   */
  public static RunningNode start(NodeOptions options, Consumer<Throwable> onFailure)
      throws IOException, InterruptedException {
    RunningNode node = new RunningNode(options, onFailure);
    try {
      node.open();
      return node;
    } catch (IOException | InterruptedException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** Logs why, and ends the process at once. Its logs on disk are all that a restart needs. */
  public static void halt(Throwable failure) {
    try {
      if (failure instanceof NodeException) {
        LOG.log(Level.ERROR, "stopping: " + failure.getMessage());
      } else if (failure instanceof ScratchFileError) {
        LOG.log(
            Level.ERROR,
            "stopping: %s. Saved inputs are safe: check the disk, and start the node again"
                .formatted(failure.getMessage()));
      } else if (failure instanceof OutOfMemoryError) {
        LOG.log(Level.ERROR, "stopping: out of memory. Start the node again with more", failure);
      } else {
        LOG.log(
            Level.ERROR,
            "stopping on a bug. Saved inputs are safe: start the node again, and report this",
            failure);
      }
    } finally {
      Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
    }
  }

  public Database database() {
    return engine.join().database();
  }

  /** Waits until the node has been drained or removed. It should then be closed. */
  public void awaitLeaving() throws InterruptedException {
    left.await();
  }

  /**
   * Lets other nodes take over this one's shards, so that its end holds nobody up. It returns when
   * that is done, cannot be done or has taken too long, and the process should then end.
   */
  public void handOver() {
    if (left.getCount() == 0) {
      return;
    }
    LOG.log(Level.INFO, "stopping: handing over this node's shards");
    CompletableFuture<Boolean> inTime = new CompletableFuture<>();
    askHandover.accept(() -> inTime.complete(true));
    if (!inTime.completeOnTimeout(false, HANDOVER_SECONDS_MAX, TimeUnit.SECONDS).join()) {
      LOG.log(
          Level.WARNING,
          "stopping before all shards were handed over. Nothing saved is lost: the others take them over, after a pause");
    }
    try {
      FolderCopies.noteStop(options.directory());
    } catch (IOException e) {
      LOG.log(Level.WARNING, "could not note in the folder that the node has stopped: " + e);
    }
  }

  public int port() {
    return options.listen().port();
  }

  /** Stops at once, and takes no leave of peers or clients: a crash must be as safe anyway. */
  @Override
  public synchronized void close() {
    guard.stop();
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.log(Level.WARNING, "could not close a part of the node. Saved inputs are safe", e);
      }
    }
  }

  private void open() throws IOException, InterruptedException {
    Optional<Credentials> credentials = options.credentials().map(Credentials::new);
    Optional<Tls> tls = Optional.empty();
    Optional<Verifier> admin = Optional.empty();
    if (credentials.isPresent()) {
      tls = Optional.of(new Tls(credentials.get(), options.hosts()));
      admin = Optional.of(credentials.get().admin());
    }
    Entrance entrance = new Entrance(options);
    DataFolder folder = keep(DataFolder.open(options.directory()));
    Optional<Identity> stored = folder.readIdentity();
    stored.ifPresent(entrance::checkOptions);
    Answer introduction =
        stored.isPresent() ? new Answer.Founded(stored.get().first()) : entrance.introduction();
    LinkListener linkListener = keep(new LinkListener(options.listen(), tls, introduction));
    Identity identity = stored.isPresent() ? stored.get() : entrance.enter(tls, linkListener);
    if (stored.isEmpty()) {
      entrance.checkOptions(identity);
      folder.writeIdentity(identity);
    }
    FoundingOrder.useUp(options.directory());
    boolean isCopy = FolderCopies.noteStart(options.directory());
    holdsExpiry = FolderCopies.isToPauseExpiry(options.directory());
    linkListener.introduceAs(() -> new Answer.Founded(newestRoster(identity)));
    LOG.log(
        Level.INFO,
        "%s of cluster %016x listens on %s (%s), with %d cores and its data in %s"
            .formatted(
                identity.address(),
                identity.first().cluster(),
                options.listen(),
                Transport.name()
                    + (tls.isPresent() ? ", TLS by " + Tls.engineName() : ", no credentials"),
                options.cores(),
                options.directory()));
    keep(new HeapWarmer(guard));
    HeapWatch heap = keep(new HeapWatch(guard));
    Memory memory =
        new Memory(Runtime.getRuntime().maxMemory(), heap::isNearlyFull, heap::cacheShare)
            .cachingAtMost(Long.getLong(HOT_BYTES_PROPERTY, Long.MAX_VALUE));
    FreeSpace space = keep(new FreeSpace(options.directory(), options.diskReserveBytes(), guard));
    FileScratch scratch = keep(new FileScratch(folder.cold(), space::isFull));
    LinkRouter links =
        startEngine(
            identity.origin(entrance.seeds(), isCopy),
            identity.first().cluster(),
            tls,
            folder,
            space,
            scratch,
            memory);
    if (isCopy) {
      keep(new Watcher("copy", guard, this::adoptFolderIfReady));
    }
    if (FolderCopies.isNewlyAccepted(options.directory())) {
      keep(new Watcher("accepted", guard, this::logAcceptanceIfReady));
    }
    Monitor monitor = new Monitor(database(), options.cores());
    keep(new Watcher("monitor", guard, monitor::sample));
    monitor.gauge(
        "dunlin.heap.full",
        "1 if a full collection left too little room",
        () -> memory.isNearlyFull().getAsBoolean() ? 1 : 0);
    monitor.gauge(
        "dunlin.disk.free.bytes",
        "The room on the data folder's disk",
        options.directory().toFile()::getUsableSpace);
    monitor.gauge(
        "dunlin.links.waiting.bytes",
        "Messages that wait to be sent to peers",
        links::waitingBytes);
    monitor.counter(
        "dunlin.links.sent.bytes", "Messages sent to peers", linkTotals.sentBytes::doubleValue);
    monitor.counter(
        "dunlin.links.saved.bytes",
        "What compression has taken off the messages sent to peers",
        linkTotals.savedBytes::doubleValue);
    monitor.gauge(
        "dunlin.spare.lag.seconds",
        "How far the shard that it runs as a spare is behind its owner",
        () -> {
          OptionalLong millis = engine.join().spareLagMillis();
          return millis.isPresent() ? (double) millis.getAsLong() / 1000 : Double.NaN;
        });
    monitor.counter(
        "dunlin.takeovers",
        "How often it has taken a shard's log over from a late leader, or taken it back",
        () -> (double) engine.join().takeoverCount());
    tls.ifPresent(own ->
        monitor.gauge(
            "dunlin.credentials.expiry.timestamp.seconds",
            "When the credentials end",
            own.end()::getEpochSecond));
    linkListener.dateConnectionsBy(database()::tenure);
    linkListener.serve(
        links, new ClientServer(monitor, memory, scratch, admin, options.hosts())::serve);
    keep(new ConnectorHost(monitor.database(), scratch, monitor::countRejects));
    keep(linkListener::stopListening);
  }

  /** A copy is as good as an original once the cluster has brought it up to date. */
  private Duration adoptFolderIfReady() {
    try {
      if (database().status().ready()) {
        FolderCopies.noteCaughtUp(options.directory());
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "could not mark the folder as this node's own yet", e);
    }
    return Duration.ofSeconds(1);
  }

  private Duration logAcceptanceIfReady() {
    try {
      if (database().status().ready() && FolderCopies.isNewlyAccepted(options.directory())) {
        if (holdsExpiry) {
          CopiedExpiry.pause(database());
          holdsExpiry = false;
        }
        WebhookHistory.noteAcceptedCopies(database());
        FolderCopies.noteAcceptanceLogged(options.directory());
      }
    } catch (IOException | ExecutionException | SqlException e) {
      LOG.log(Level.DEBUG, "could not log the acceptance of the copy yet", e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return Duration.ofMillis(
        FolderCopies.isNewlyAccepted(options.directory()) ? 50 : Integer.MAX_VALUE);
  }

  private Roster newestRoster(Identity identity) {
    Roster known =
        engine.state() == Future.State.SUCCESS ? database().status().roster() : identity.first();
    return known.number() > identity.first().number() ? known : identity.first();
  }

  private LinkRouter startEngine(
      Origin origin,
      long cluster,
      Optional<Tls> tls,
      DataFolder folder,
      FreeSpace space,
      FileScratch scratch,
      Memory memory)
      throws IOException, InterruptedException {
    LoopThread eventLoop = new LoopThread("hub", guard);
    LoopThread membershipThread = new LoopThread("sentry", guard);
    LoopThread checkpointThread = new LoopThread("keeper", guard);
    Environment.Disks disks;
    try {
      disks =
          new Environment.Disks(
              keep(new FileDisk(folder.roster(), membershipThread, guard)),
              keep(new FileDisk(folder.inputs(), eventLoop, guard)),
              keep(new FileDisk(folder.checkpoints(), checkpointThread, guard)),
              scratch,
              space.room(),
              () -> holdsExpiry);
    } finally {
      // Kept after the disks, so that they end before them.
      keep(checkpointThread);
      keep(eventLoop);
      keep(membershipThread);
    }
    Workers workers =
        keep(
            new Workers(options.cores(), options.directory(), memory.of(MemoryUse.QUERIES), guard));
    LinkRouter links = connect(origin.address(), cluster, tls, memory, eventLoop, membershipThread);
    Commentary commentary = new Commentary(() -> database().status(), eventLoop);
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Environment environment =
        new Environment(
            eventLoop,
            new Environment.Control(membershipThread, links.control()),
            checkpointThread,
            keep(new Mergers(options.cores(), guard)),
            workers.forShards(),
            workers.forChores(),
            workers.inSpareTime(),
            workers.forQueries(),
            keep(new Packers(options.cores(), eventLoop, guard)),
            links,
            disks,
            memory,
            new SecureRandom(),
            InstantSource.system(),
            () -> system.getProcessCpuTime() / 1_000_000 / options.cores(),
            new MachineLoad(system::getCpuLoad, MachineLoad.LINUX_COUNTERS, eventLoop::nowMillis),
            CollectorPauses::totalMillis,
            new ToOperator(folder, eventLoop, commentary));
    eventLoop.execute(() -> {
      Engine made = new Engine(origin, environment, options.settings());
      engine.complete(made);
      made.start();
      eventLoop.execute(commentary::look);
    });
    try {
      engine.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof NodeException known
          ? known
          : new IllegalStateException("cannot recover from " + options.directory(), e.getCause());
    }
    askHandover =
        done ->
            eventLoop.execute(
                () -> engine.join().handOver(() -> eventLoop.schedule(LAST_WORDS_MILLIS, done)));
    return links;
  }

  private LinkRouter connect(
      String address,
      long cluster,
      Optional<Tls> tls,
      Memory memory,
      LoopThread eventLoop,
      LoopThread membershipThread) {
    int dataThreadCount = LinkRouter.dataThreadCount(options.cores());
    Links.Limits limits = Links.Limits.within(memory, 1 + Math.max(1, dataThreadCount));
    BiFunction<LoopThread, Links.Receiver, Links> newLinks =
        (loop, receiver) ->
            new Links(
                address,
                cluster,
                tls,
                loop,
                limits,
                new Compression(this::hasSpares, linkTotals),
                receiver);
    Function<String, LinkRouter.Carrier> newThread =
        name -> {
          LinkThread thread = keep(new LinkThread(name, eventLoop, new ToEngine(false), newLinks));
          return new LinkRouter.Carrier(thread.links, thread);
        };
    List<LinkRouter.Carrier> data = new ArrayList<>();
    while (data.size() < dataThreadCount) {
      data.add(newThread.apply("links"));
    }
    if (data.isEmpty()) {
      Links onEventLoop = newLinks.apply(eventLoop, new ToEngine(false));
      data.add(new LinkRouter.Carrier(onEventLoop, onEventLoop));
    }
    return new LinkRouter(
        new Links(
            address,
            cluster,
            tls,
            membershipThread,
            Links.Limits.within(memory, 1),
            // Long pings are padded to find a way that loses full packets, so they must stay long.
            new Compression(() -> false, linkTotals),
            new ToEngine(true)),
        newThread.apply("bulk-links"),
        List.copyOf(data));
  }

  /**
   * With spares, a row crosses the network about ten times, and links compress what they send.
   * Without, it crosses once or twice, and the CPU is worth more than the bytes.
   */
  private boolean hasSpares() {
    return engine.state() == Future.State.SUCCESS && database().status().roster().hasGuests();
  }

  private <T extends AutoCloseable> T keep(T part) {
    parts.push(part);
    return part;
  }

  private final class ToEngine implements Links.Receiver {
    private final boolean isControl;

    ToEngine(boolean isControl) {
      this.isControl = isControl;
    }

    @Override
    public void receive(String from, byte[] message) {
      if (isControl) {
        engine.join().receiveControl(from, message);
      } else {
        engine.join().receive(from, message);
      }
    }

    @Override
    public void linkDown(String peer) {
      engine.join().linkDown(peer);
    }

    @Override
    public void linkBroken(String peer) {
      engine.join().linkBroken(peer);
    }

    @Override
    public void linkStalled(String peer) {
      engine.join().linkStalled(peer);
    }
  }

  private final class ToOperator implements Environment.Observer {
    private final DataFolder folder;
    private final LoopThread eventLoop;
    private final Commentary commentary;

    ToOperator(DataFolder folder, LoopThread eventLoop, Commentary commentary) {
      this.commentary = commentary;
      this.folder = folder;
      this.eventLoop = eventLoop;
    }

    @Override
    public void log(String line) {
      LOG.log(Level.INFO, line);
    }

    @Override
    public void stepped(long epoch, int route, Environment.RouteStep step) {
      new EpochStepEvent(epoch, step.name(), Routes.label(route)).commit();
    }

    @Override
    public void passed(
        long epoch, int route, int hop, String step, int place, boolean isSpare, long bytes) {
      HopEvent.note(epoch, route, hop, step, isSpare ? "spare" : "owner", place, bytes);
    }

    @Override
    public void reached(int level) {
      try {
        folder.raiseFormat(level);
      } catch (IOException e) {
        throw new NodeException(
            "could not note level %d in the folder (%s): check the disk, and start the node again"
                .formatted(level, e),
            e);
      }
    }

    @Override
    public void leftBehind(int level) {
      throw Release.cannotRunAt(level);
    }

    @Override
    public void removed() {
      commentary.end();
      try {
        folder.markLeft();
      } catch (IOException e) {
        LOG.log(
            Level.WARNING,
            "could not note in the folder that the node has left: "
                + e
                + ". Empty the folder before you use it again");
      }
      eventLoop.schedule(FAREWELL_MILLIS, left::countDown);
    }
  }
}
