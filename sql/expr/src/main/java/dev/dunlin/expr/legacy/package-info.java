/** What only the expressions of releases 0.4 to 0.7 need. */
package dev.dunlin.expr.legacy;
