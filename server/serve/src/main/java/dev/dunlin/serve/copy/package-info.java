/** The text, CSV and binary formats of COPY. */
package dev.dunlin.serve.copy;
