package dev.dunlin.serve.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.RelationId;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostTriesTest {
  /** Each word is a try, and each of its letters a view. */
  @ParameterizedTest
  @CsvSource({
    "a a a a, false",
    "abc ab a, false",
    "abc abcd abd ad a, false",
    "a ab abc, true",
    "a b b c, true"
  })
  void onlyNewViewsStarveAChange(String tries, boolean isStarved) {
    LostTries lost = new LostTries();
    Arrays.stream(tries.split(" "))
        .map(views -> views.chars().mapToObj(RelationId::new).collect(Collectors.toSet()))
        .forEach(lost::note);
    assertThat(lost.isStarved()).isEqualTo(isStarved);
  }
}
