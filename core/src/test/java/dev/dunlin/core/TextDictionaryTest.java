package dev.dunlin.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A column of codes must behave as the same column of objects does. */
final class TextDictionaryTest {
  @Test
  void onlyShortTextsThatRepeatGetCodes() {
    TextDictionary.replaceCurrent();
    assertThat(decoded(texts(64, row -> "kind " + row % 4)).dictionary()).isNotNull();
    assertThat(decoded(texts(2, row -> "kind " + row)).dictionary()).isNotNull();
    assertThat(decoded(texts(64, row -> "id " + row / 2)).dictionary()).isNull();
    assertThat(decoded(texts(64, _ -> "é".repeat(15))).dictionary()).isNotNull();
    assertThat(decoded(texts(64, _ -> "é".repeat(15) + "e")).dictionary()).isNull();
  }

  @Test
  void textsThatDifferOnlyInLengthOrInTheirLastByteStayApart() {
    TextDictionary.replaceCurrent();
    Batch rows = texts(30 * 2 * 4, row -> "\0".repeat(row / 2 % 30) + "x".repeat(row % 2));
    for (int round = 0; round < 2; round++) {
      ObjectColumn column = decoded(rows);
      assertThat(column.dictionary()).isNotNull();
      assertThat(column.values()).isEqualTo(((ObjectColumn) rows.column(0)).values());
    }
  }

  @Test
  void twoBadEncodingsOfOneTextHaveOneCode() {
    TextDictionary.replaceCurrent();
    WireWriter out = new WireWriter().writeInt(2);
    out.writeByte(BatchCodec.TEXT).writeBytes(new byte[] {(byte) 0xFE});
    out.writeByte(BatchCodec.TEXT).writeBytes(new byte[] {(byte) 0xFF});
    out.writePacked(new long[] {0, 1, 0, 1, 0, 1, 0, 1});
    char[] codes = ObjectCodec.read(new WireReader(out.toBytes()), 8, null).codes();
    assertThat(codes).containsOnly(codes[0]);
  }

  @Test
  void aFullDictionaryRefusesNewTextsAndKeepsItsOwn() {
    TextDictionary dictionary = new TextDictionary();
    IntStream.range(0, 3 * TextDictionary.CAPACITY)
        .parallel()
        .forEach(number -> {
          String text = "t" + number / 2;
          int code = dictionary.add(text);
          assertThat(code == TextDictionary.ABSENT ? text : dictionary.text(code)).isEqualTo(text);
          assertThat(dictionary.codeOf(text)).isEqualTo(code);
        });
    assertThat(dictionary.size()).isEqualTo(TextDictionary.CAPACITY);
  }

  @Test
  void anyMixOfFormsGivesTheSameRowsHashesSizesAndBytes() {
    for (int seed = 0; seed < RandomBatches.SEEDS; seed++) {
      Random random = new Random(seed);
      List<TextDictionary> dictionaries = List.of(new TextDictionary(), new TextDictionary());
      List<Batch> plainParts = new ArrayList<>();
      List<Batch> mixedParts = new ArrayList<>();
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        Batch part = RandomBatches.batch(List.of(Type.TEXT), random);
        int form = random.nextInt(4);
        plainParts.add(part);
        mixedParts.add(form == 3 ? part : coded(part, dictionaries.get(form % 2)));
      }
      Batch plain = Batch.concat(plainParts);
      Batch mixed = Batch.concat(mixedParts);
      assertAlike(mixed, plain, seed);
      int half = plain.size() / 2;
      assertAlike(mixed.slice(half, plain.size()), plain.slice(half, plain.size()), seed);
      assertAlike(mixed.where(row -> row % 3 == 0), plain.where(row -> row % 3 == 0), seed);
      assertAlike(Folding.consolidate(mixed), Folding.consolidate(plain), seed);
      assertAlike(filled(mixedParts), filled(plainParts), seed);
    }
  }

  private static void assertAlike(Batch actual, Batch expected, int seed) {
    assertThat(traits(actual)).as("seed %d", seed).isEqualTo(traits(expected));
    for (int row = 0; row < actual.size(); row++) {
      assertThat(actual.sameRow(row, expected, row)).as("seed %d", seed).isTrue();
    }
  }

  private static Object[] traits(Batch rows) {
    return new Object[] {
      RandomBatches.rows(rows),
      ((ObjectColumn) rows.column(0)).values(),
      Hashing.hash(rows.columns(), rows.size()),
      BatchCodec.encode(rows),
      RowBytes.of(rows),
      RowBytes.onHeap(rows),
      RowBytes.heldOrEncoded(rows),
      RowBytes.widest(rows)
    };
  }

  private static Batch filled(List<Batch> parts) {
    int size = parts.stream().mapToInt(part -> part.size() + 2).sum();
    ColumnFiller filler = new ColumnFiller(false, size);
    for (Batch part : parts) {
      filler.repeat(null, 1);
      filler.gather(part.column(0), IntStream.range(0, part.size()).toArray(), 0, part.size());
      filler.repeat("", 1);
    }
    return Batch.inserts(List.of(filler.column()), size);
  }

  private static Batch coded(Batch rows, TextDictionary dictionary) {
    char[] codes = new char[rows.size()];
    for (int row = 0; row < codes.length; row++) {
      codes[row] =
          rows.column(0).cell(row) instanceof String text ? (char) dictionary.add(text) : 0;
    }
    return rows.withColumns(List.of(new ObjectColumn(codes, dictionary, rows.column(0).marks())));
  }

  private static Batch texts(int size, IntFunction<String> text) {
    Object[] cells = IntStream.range(0, size).mapToObj(text).toArray();
    return Batch.inserts(List.of(new ObjectColumn(cells, null)), size);
  }

  private static ObjectColumn decoded(Batch rows) {
    return (ObjectColumn)
        BatchCodec.read(new WireReader(BatchCodec.encode(rows).array())).column(0);
  }
}
