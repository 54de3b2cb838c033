package dev.dunlin.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.codehaus.commons.compiler.CompileException;
import org.codehaus.janino.ClassBodyEvaluator;
import org.jspecify.annotations.Nullable;

/** Folds with a loop that is generated for each shape, and takes a row at a time. */
public final class GeneratedFolds {
  static final boolean IS_ON = Boolean.getBoolean("dunlin.generate.folds");

  private static final Map<List<Integer>, Loop> LOOPS = new ConcurrentHashMap<>();

  /** Hashes, groups and adds in one pass. Gives the number of groups, or -1 on an overflow. */
  public interface Loop {
    int run(long[][] in, long[][] out, int[] slots, int size);
  }

  private GeneratedFolds() {}

  /** Null unless all cells are unmarked longs, and no sum overflows. */
  static @Nullable Batch fold(Batch batch, int sumCount) {
    int width = batch.width() + 1;
    long[][] in = new long[width][];
    for (int c = 0; c < batch.width(); c++) {
      if (!(batch.column(c) instanceof LongColumn longs) || longs.marks() != null) {
        return null;
      }
      in[c] = longs.values();
    }
    in[width - 1] = batch.weights();
    int size = batch.size();
    long[][] out = new long[width][size];
    int count =
        LOOPS
            .computeIfAbsent(List.of(batch.width() - sumCount, width), GeneratedFolds::generate)
            .run(in, out, new int[Integer.highestOneBit(Math.max(size, 1)) * 4], size);
    if (count < 0) {
      return null;
    }
    if (count == size) {
      return batch;
    }
    List<Column> columns = new ArrayList<>();
    for (int c = 0; c < width - 1; c++) {
      columns.add(new LongColumn(Arrays.copyOf(out[c], count)));
    }
    return new Batch(columns, Arrays.copyOf(out[width - 1], count));
  }

  private static Loop generate(List<Integer> shape) {
    int keys = shape.getFirst();
    int width = shape.getLast();
    String body =
        """
        public int run(long[][] in, long[][] out, int[] slots, int size) {
          %s
          int mask = slots.length - 1, count = 0; long wrapped = 0, s;
          for (int r = 0; r < size; r++) {
            long h = 0; %s
            int at = (int) (h >>> 32) & mask, g = slots[at] - 1;
            while (g >= 0 && !(true %s)) { at = (at + 1) & mask; g = slots[at] - 1; }
            if (g < 0) { g = count++; slots[at] = count; %s } else { %s }
          }
          int kept = 0;
          for (int g = 0; g < count; g++) {
            if (false %s) { if (kept < g) { %s } kept++; }
          }
          return wrapped < 0 ? -1 : kept;
        }
        """
            .formatted(
                each(0, width, "long[] i# = in[#], o# = out[#];"),
                each(0, keys, "h = (h + i#[r]) * 0x9E3779B97F4A7C15L; h ^= h >>> 29;"),
                each(0, keys, "&& o#[g] == i#[r]"),
                each(0, width, "o#[g] = i#[r];"),
                each(keys, width, "s = o#[g] + i#[r]; wrapped |= (o#[g] ^ s) & (i#[r] ^ s); o#[g] = s;"),
                each(keys, width, "|| o#[g] != 0"),
                each(0, width, "o#[kept] = o#[g];"));
    return compile(Loop.class, body);
  }

  public static <T> T compile(Class<T> type, String body) {
    try {
      ClassBodyEvaluator compiler = new ClassBodyEvaluator();
      compiler.setImplementedInterfaces(new Class<?>[] {type});
      compiler.cook(body);
      return type.cast(compiler.getClazz().getConstructor().newInstance());
    } catch (CompileException | ReflectiveOperationException e) {
      throw new IllegalStateException(body, e);
    }
  }

  private static String each(int from, int to, String template) {
    IntFunction<String> one = column -> template.replace("#", Integer.toString(column));
    return IntStream.range(from, to).mapToObj(one).collect(Collectors.joining(" "));
  }
}
