package dev.dunlin.sim.world;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.overlay.LevelRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A node's address and disk, and the process that runs there, if one does. */
public final class Machine {
  /** The contents of all its drives. */
  public record Backup(List<Map<String, byte[]>> drives) {
    public static final Backup EMPTY = new Backup(List.of(Map.of(), Map.of(), Map.of()));
  }

  private static final long UNBOUNDED = 1L << 40;

  final Cable outgoing = new Cable();
  final Cable incoming = new Cable();
  private final String address;
  private final String zone;
  private final Optional<SharedCores> cores;
  private final Drive roster = new Drive();
  private final Drive log = new Drive();
  private final Drive checkpoints = new Drive();

  private final Map<Machine, Long> lossesUnder = new HashMap<>();
  private @Nullable NodeProcess process;

  private Speed speed = Speed.UNLIMITED;
  private LevelRange release = Releases.NEW;
  private double load;
  private long heapBytes = 2L << 30;
  private long diskBytes = UNBOUNDED;
  private long reserveBytes = 64L << 20;
  private boolean isNearlyFull;
  private boolean isHeapNearlyFull;
  private boolean wasEverNearlyFull;
  private boolean isSilent;
  private boolean isRetired;
  private Duration calendarError = Duration.ZERO;

  Machine(String address, String zone, Optional<SharedCores> cores) {
    this.cores = cores;
    this.zone = zone;
    this.address = address;
  }

  public String address() {
    return address;
  }

  public Optional<NodeProcess> process() {
    return Optional.ofNullable(process);
  }

  public Drive roster() {
    return roster;
  }

  public Drive log() {
    return log;
  }

  public Drive checkpoints() {
    return checkpoints;
  }

  public List<Drive> drives() {
    return List.of(roster, log, checkpoints);
  }

  public void setNearlyFull(boolean nearlyFull) {
    isNearlyFull = nearlyFull;
    wasEverNearlyFull |= nearlyFull;
  }

  /** From now on a write past this size fails the run. The reserve applies from the next start. */
  public void setDiskBytes(long size, long reserve) {
    diskBytes = size;
    reserveBytes = reserve;
    wasEverNearlyFull = true;
    drives()
        .forEach(drive -> drive.afterGrowth(() -> check(usedBytes() <= size, "a disk is full")));
  }

  public long usedBytes() {
    return drives().stream().mapToLong(Drive::totalBytes).sum();
  }

  long freeBytes() {
    return isNearlyFull
        ? reserveBytes - 1
        : diskBytes == UNBOUNDED ? diskBytes : diskBytes - usedBytes();
  }

  long reserveBytes() {
    return reserveBytes;
  }

  /** Its data for one direction waits until then. Pings and votes pass. */
  public void stallLinkUntil(boolean isIncoming, long micros) {
    (isIncoming ? incoming : outgoing).stallUntil(micros);
  }

  /** Applies at once, and to its later processes too. */
  public void setSpeed(Speed next) {
    speed = next;
  }

  /** The part of its cores that all programs on it use. */
  public void setLoad(double part) {
    load = part;
  }

  double load() {
    return Math.max(load, cores.map(SharedCores::load).orElse(0.0));
  }

  /** Empty unless it shares them with other nodes. */
  public Optional<SharedCores> cores() {
    return cores;
  }

  /** What its node tells the cluster that it runs on. */
  String hardware() {
    return cores.map(SharedCores::toString).orElse(address);
  }

  public Speed speed() {
    return speed;
  }

  /** Applies from its next start. */
  public void setHeapBytes(long bytes) {
    heapBytes = bytes;
  }

  /** Applies from its next start. */
  public void install(LevelRange other) {
    release = other;
  }

  public LevelRange release() {
    return release;
  }

  /** As if a full collection had left too little room. */
  public void setHeapNearlyFull(boolean nearlyFull) {
    isHeapNearlyFull = nearlyFull;
  }

  boolean isHeapNearlyFull() {
    return isHeapNearlyFull;
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Sets its time of day wrong, or right again. */
  public void setCalendarError(Duration error) {
    calendarError = error;
  }

  public Duration calendarError() {
    return calendarError;
  }

  /** Whether it has left the cluster or been destroyed. It never starts again. */
  public boolean isRetired() {
    return isRetired;
  }

  public Backup backUp() {
    return new Backup(drives().stream().map(Drive::backUp).toList());
  }

  /** Puts back some of its drives. */
  public void restore(Backup backup, List<Drive> some) {
    check(process == null, "a disk is swapped under a running node");
    for (Drive drive : some) {
      drive.restore(backup.drives().get(drives().indexOf(drive)));
    }
  }

  /** The newest roster when it last lost a message to a peer, or all its work if that is itself. */
  public long lostUnder(Machine peer) {
    return lossesUnder.getOrDefault(peer, Long.MIN_VALUE);
  }

  void noteLoss(Machine peer, long roster) {
    lossesUnder.put(peer, roster);
  }

  public String zone() {
    return zone;
  }

  boolean isNearlyFull() {
    return isNearlyFull;
  }

  boolean wasEverNearlyFull() {
    return wasEverNearlyFull;
  }

  /** Whether it is off, so that nothing even refuses a connection. */
  boolean isSilent() {
    return isSilent;
  }

  void started(NodeProcess started) {
    process = started;
    isSilent = false;
  }

  void stopped(boolean silent) {
    process = null;
    isSilent = silent;
  }

  void retire() {
    isRetired = true;
  }

  @Override
  public String toString() {
    return address;
  }
}
