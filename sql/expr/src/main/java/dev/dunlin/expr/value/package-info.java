/**
 * What single values mean: their arithmetic, their conversions and their text, as in PostgreSQL.
 */
package dev.dunlin.expr.value;
