package dev.dunlin.operators.join;

import dev.dunlin.core.Batch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Lazy steps on iterators. Unlike a stream's, these read nothing ahead. */
public final class Iterators {
  private Iterators() {}

  public static <T, R> Iterator<R> map(Iterator<T> items, Function<T, R> function) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return items.hasNext();
      }

      @Override
      public R next() {
        return function.apply(items.next());
      }
    };
  }

  /** The items of each of some iterators in turn. */
  public static <T> Iterator<T> flatten(Iterator<Iterator<T>> parts) {
    return new Iterator<>() {
      private Iterator<T> part = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!part.hasNext() && parts.hasNext()) {
          part = parts.next();
        }
        return part.hasNext();
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return part.next();
      }
    };
  }

  /** What some steps give. A step says whether more may be left. */
  public static <T> Iterator<T> ofSteps(Predicate<Consumer<T>> step) {
    return ofSteps(step, List.of());
  }

  /** The same, with some items in place of each step that gives none and is not the last. */
  public static <T> Iterator<T> ofSteps(Predicate<Consumer<T>> step, List<T> inPlaceOfNone) {
    return flatten(
        new Iterator<>() {
          private boolean more = true;

          @Override
          public boolean hasNext() {
            return more;
          }

          @Override
          public Iterator<T> next() {
            List<T> given = new ArrayList<>(1);
            more = step.test(given::add);
            return (more && given.isEmpty() ? inPlaceOfNone : given).iterator();
          }
        });
  }

  static <T> Iterator<T> concat(Iterator<T> first, Iterator<T> second) {
    return flatten(List.of(first, second).iterator());
  }

  /** An iterator that is made only when it is first used. */
  static <T> Iterator<T> lazily(Supplier<Iterator<T>> maker) {
    return flatten(map(List.of(maker).iterator(), Supplier::get));
  }

  static Iterator<Batch> slices(Batch rows, int rowsMax) {
    return map(
        IntStream.range(0, Math.ceilDiv(rows.size(), rowsMax)).iterator(),
        slice -> rows.slice(slice * rowsMax, Math.min(rows.size(), (slice + 1) * rowsMax)));
  }
}
