package dev.dunlin.connect.sink;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Conversions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The values in the {@link ReferredColumns} that one version has deleted. {@link UpdatePairs} sees
 * only one part, and this shows whether another brings such a value back. In doubt it says so.
 */
final class DeletedValues {
  private static final int BYTES_MAX = 8 << 20;
  private static final int ENTRY_BYTES = 96;

  private final List<Field> fields;
  private final Set<String> texts = new HashSet<>();
  private long bytes;
  private boolean isInDoubt;

  DeletedValues(List<Field> fields) {
    this.fields = fields;
  }

  void add(Batch rows, int row, ReferredColumns referred) {
    // 1.0 equals 1.00, though their texts differ.
    isInDoubt |=
        bytes > BYTES_MAX
            || !referred.all().stream()
                .allMatch(c -> Conversions.isCanonical(fields.get(c).type()));
    if (!isInDoubt && referred.canBeReferredTo(c -> rows.column(c).cell(row) == null)) {
      String text = text(rows, row, referred);
      texts.add(text);
      bytes += ENTRY_BYTES + 2L * text.length();
    }
  }

  boolean mayComeBackIn(Batch rows, ReferredColumns referred) {
    for (int row = 0; row < rows.size(); row++) {
      if (isInDoubt || texts.contains(text(rows, row, referred))) {
        return true;
      }
    }
    return false;
  }

  void clear() {
    texts.clear();
    bytes = 0;
    isInDoubt = false;
  }

  private String text(Batch rows, int row, ReferredColumns referred) {
    StringBuilder text = new StringBuilder();
    for (int column : referred.all()) {
      Object cell = rows.column(column).cell(row);
      text.append(cell == null ? "" : TextFormat.format(fields.get(column).type(), cell));
      text.append('\0');
    }
    return text.toString();
  }
}
