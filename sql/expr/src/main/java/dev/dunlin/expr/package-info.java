/** Scalar expressions: functions, casts, value formats and their kernels. */
package dev.dunlin.expr;
