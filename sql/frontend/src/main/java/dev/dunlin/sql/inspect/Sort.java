package dev.dunlin.sql.inspect;

import dev.dunlin.core.Type;
import java.util.List;

/** A type in a catalog query, which may be one that tables cannot have. */
public record Sort(Type type, Form form, Alias alias) {
  public static final Sort BOOLEAN = of(Type.BOOLEAN);
  public static final Sort INTEGER = of(Type.INTEGER);
  public static final Sort BIGINT = of(Type.BIGINT);
  public static final Sort TEXT = of(Type.TEXT);
  public static final Sort REFERENCE = new Sort(Type.TEXT, Form.REFERENCE, Alias.NONE);
  public static final Sort OID = new Sort(Type.INTEGER, Form.SCALAR, Alias.OID);
  public static final Sort NAME = new Sort(Type.TEXT, Form.SCALAR, Alias.NAME);
  static final Sort UNKNOWN = of(Type.UNKNOWN);

  /** For an array, the type is that of its elements. */
  public enum Form {
    SCALAR,
    ARRAY,
    /** An array that leaves as text with spaces between its elements, as an int2vector does. */
    VECTOR,
    REFERENCE
  }

  /** An OID is an integer and a name a text, but drivers are told the type of an array of them. */
  public enum Alias {
    NONE,
    OID,
    NAME
  }

  public static Sort of(Type type) {
    return new Sort(type, Form.SCALAR, Alias.NONE);
  }

  public Sort array() {
    return new Sort(type.equals(Type.UNKNOWN) ? Type.TEXT : type, Form.ARRAY, alias);
  }

  public boolean isArray() {
    return form == Form.ARRAY || form == Form.VECTOR;
  }

  /** The type in which a value leaves the query. An array leaves as its text. */
  public Type outside() {
    return form == Form.SCALAR && !type.equals(Type.UNKNOWN) ? type : Type.TEXT;
  }

  Sort element() {
    return isArray() ? new Sort(type, Form.SCALAR, alias) : TEXT;
  }

  /** The first that is known, as for the results of a CASE. */
  static Sort common(List<Value> values) {
    return values.stream()
        .map(Value::sort)
        .filter(sort -> !sort.equals(UNKNOWN))
        .findFirst()
        .orElse(TEXT);
  }
}
