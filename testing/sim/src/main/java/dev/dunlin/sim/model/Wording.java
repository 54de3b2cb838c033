package dev.dunlin.sim.model;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What differs between the query versions of one view.
 *
 * @param k stands for {@code {k}} in its {@link ViewShape}
 * @param isWide whether it has one more column at the end, which is always 1
 */
public record Wording(int k, boolean isWide) {
  public static final List<Wording> ALL =
      IntStream.range(0, ViewSpec.VARIANTS)
          .boxed()
          .flatMap(k -> Stream.of(new Wording(k, false), new Wording(k, true)))
          .toList();
}
