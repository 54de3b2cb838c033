/** From text to parse trees, and the meaning of their leaves: names, literals and types. */
package dev.dunlin.sql.syntax;
