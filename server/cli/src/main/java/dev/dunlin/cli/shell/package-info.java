/** The SQL shell, which talks to a node through the PostgreSQL JDBC driver. */
package dev.dunlin.cli.shell;
