package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.CIDR;
import static dev.dunlin.core.Type.INET;

import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Network;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** The operators and functions of {@code inet} and {@code cidr}. */
final class NetworkFunctions {
  private NetworkFunctions() {}

  static void addTo(FunctionTable table) {
    test(table, ">>=", Network::contains);
    test(table, "<<=", (one, other) -> other.contains(one));
    test(table, ">>", (one, other) -> one.contains(other) && one.prefix() != other.prefix());
    test(table, "<<", (one, other) -> other.contains(one) && one.prefix() != other.prefix());
    test(table, "&&", (one, other) -> one.contains(other) || other.contains(one));
    part(table, "host", Type.TEXT, Network::host);
    part(table, "masklen", Type.INTEGER, value -> (long) value.prefix());
    part(table, "family", Type.INTEGER, value -> (long) value.family());
    part(table, "network", CIDR, value -> value.network().cell(CIDR));
    table
        .define("set_masklen", INET, Type.INTEGER)
        .returns(INET, row -> Network.of(row.text(0)).withPrefix(row.whole(1)).cell(INET));
    table
        .define("set_masklen", CIDR, Type.INTEGER)
        .returns(
            CIDR, row -> Network.of(row.text(0)).withPrefix(row.whole(1)).network().cell(CIDR));
  }

  private static void test(
      FunctionTable table, String operator, BiPredicate<Network, Network> test) {
    table
        .define(operator, INET, INET)
        .returns(
            Type.BOOLEAN,
            row -> test.test(Network.of(row.text(0)), Network.of(row.text(1))) ? 1L : 0L)
        .neverFails();
  }

  private static void part(
      FunctionTable table, String name, Type type, Function<Network, Object> part) {
    table.define(name, INET).returns(type, row -> part.apply(Network.of(row.text(0)))).neverFails();
  }
}
