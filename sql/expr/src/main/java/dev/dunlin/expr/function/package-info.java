/** The table of functions and operators, by family, and the choice among overloads. */
package dev.dunlin.expr.function;
