/** Finds the row and the value behind an error in a view. */
@NullMarked
package dev.dunlin.serve.cause;

import org.jspecify.annotations.NullMarked;
