package dev.dunlin.node;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.nio.charset.Charset;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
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
  private static final long FADV_RANDOM = 1;
  private static final long FADV_WILLNEED = 3;
  private static final long FADV_DONTNEED = 4;
  private static final long TO_THE_END = 0;
  private static final long MADV_POPULATE_WRITE = 23;
  private static final long SCHED_ATTR_BYTES = 48;
  private static final long SCHED_NICE_OFFSET = 16;
  private static final long SCHED_RUNTIME_OFFSET = 24;
  private static final long THIS_THREAD = 0;

  /** Tells the page cache how an open file will be read. No hint waits for the device. */
  record Hints(int descriptor) {
    private static final int UNKNOWN = -1;

    /** The JDK shows the number only if it is told to, as in node-jvm.options. */
    static Hints of(FileDescriptor file) {
      try {
        Field number = FileDescriptor.class.getDeclaredField("fd");
        return new Hints(IS_KNOWN && number.trySetAccessible() ? number.getInt(file) : UNKNOWN);
      } catch (ReflectiveOperationException _) {
        return new Hints(UNKNOWN);
      }
    }

    void readNothingAhead() {
      give(0, TO_THE_END, FADV_RANDOM);
    }

    void willRead(long offset, int length) {
      if (length > 0) {
        give(offset, length, FADV_WILLNEED);
      }
    }

    private void give(long offset, long length, long advice) {
      if (descriptor != UNKNOWN) {
        var _ = call(FADVISE, descriptor, offset, length, advice);
      }
    }
  }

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
    giveWay(THIS_THREAD, niceness, slice);
  }

  /** The same for this process's threads whose names start so. Those that they start follow. */
  static void giveWay(String name, int niceness, Duration slice) {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isNamed(thread, name)) {
          giveWay(Long.parseLong(thread.getFileName().toString()), niceness, slice);
        }
      }
    } catch (IOException _) {
      // Only Linux has the folder.
    }
  }

  private static boolean isNamed(Path thread, String name) {
    try {
      return Files.readString(thread.resolve("comm"), ISO_8859_1).startsWith(name);
    } catch (IOException _) {
      // It has just ended.
      return false;
    }
  }

  private static void giveWay(long thread, int niceness, Duration slice) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      long process = ProcessHandle.current().pid();
      if (call(SCHED_GETATTR, process, attributes.address(), SCHED_ATTR_BYTES)) {
        attributes.set(
            JAVA_INT, SCHED_NICE_OFFSET, attributes.get(JAVA_INT, SCHED_NICE_OFFSET) + niceness);
        attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, slice.toNanos());
        var _ = call(SCHED_SETATTR, thread, attributes.address(), 0);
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
