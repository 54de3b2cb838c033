/** The compiled form of expressions: immutable kernels, each a loop over whole columns. */
package dev.dunlin.expr.kernel;
