package dev.dunlin.node;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;

/** System calls that the JDK lacks. A kernel may refuse a hint, which only costs time. */
final class Linux {
  private static final String ARCHITECTURE = System.getProperty("os.arch");
  private static final boolean IS_X86 = ARCHITECTURE.equals("amd64");

  /** The numbers of system calls differ from one processor to another. */
  static final boolean IS_KNOWN =
      System.getProperty("os.name").equals("Linux") && (IS_X86 || ARCHITECTURE.equals("aarch64"));

  private static final long MADVISE = IS_X86 ? 28 : 233;
  private static final long SCHED_SETATTR = IS_X86 ? 314 : 274;
  private static final long SCHED_GETATTR = IS_X86 ? 315 : 275;

  private static final long OPENAT = IS_X86 ? 257 : 56;
  private static final long FADVISE = IS_X86 ? 221 : 223;
  private static final long CLOSE = IS_X86 ? 3 : 57;

  private static final long AT_FDCWD = -100;
  private static final long O_RDONLY_CLOEXEC = 0x80000;
  private static final long FADV_DONTNEED = 4;
  private static final long TO_THE_END = 0;
  private static final long MADV_POPULATE_WRITE = 23;
  private static final long SCHED_ATTR_BYTES = 48;
  private static final long SCHED_NICE_OFFSET = 16;
  private static final long SCHED_RUNTIME_OFFSET = 24;
  private static final long THIS_THREAD = 0;

  private Linux() {}

  /** Backs some memory as a write would, but changes no byte. From Linux 5.14 on. */
  static boolean populate(long address, long length) {
    return call(MADVISE, address, length, MADV_POPULATE_WRITE);
  }

  /**
   * Makes the calling thread nicer than the process's first by so much, and sets its time slice.
   * From Linux 6.12 on, a thread that wakes need not wait for one with a longer slice than its own.
   */
  static void giveWay(int niceness, Duration slice) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      long process = ProcessHandle.current().pid();
      if (call(SCHED_GETATTR, process, attributes.address(), SCHED_ATTR_BYTES)) {
        attributes.set(
            JAVA_INT, SCHED_NICE_OFFSET, attributes.get(JAVA_INT, SCHED_NICE_OFFSET) + niceness);
        attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, slice.toNanos());
        var _ = call(SCHED_SETATTR, THIS_THREAD, attributes.address(), 0);
      }
    }
  }

  /** Drops a synced file's pages from the page cache, so that the next reads come from the disk. */
  static void evict(Path file) throws IOException {
    if (!IS_KNOWN) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      Charset ofNames = Charset.forName(System.getProperty("native.encoding"));
      long name = arena.allocateFrom(JAVA_BYTE, (file + "\0").getBytes(ofNames)).address();
      long descriptor = call(OPENAT, AT_FDCWD, name, O_RDONLY_CLOEXEC, 0);
      boolean isEvicted = call(FADVISE, descriptor, 0, TO_THE_END, FADV_DONTNEED) == 0;
      var _ = call(CLOSE, descriptor, 0, 0);
      if (!isEvicted) {
        throw new IOException("cannot drop " + file + " from the page cache");
      }
    }
  }

  private static boolean call(long number, long first, long second, long third) {
    return IS_KNOWN && call(number, first, second, third, 0) == 0;
  }

  private static long call(long number, long first, long second, long third, long fourth) {
    try {
      return (long) Library.SYSCALL.invokeExact(number, first, second, third, fourth);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot make system call " + number, failure);
    }
  }

  /** Linked at first use, since other systems lack the function. */
  private static final class Library {
    @SuppressWarnings("restricted")
    static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
  }
}
