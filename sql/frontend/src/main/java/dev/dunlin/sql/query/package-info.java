/** Binds queries and expressions: resolves their names, types them, and plans them. */
package dev.dunlin.sql.query;
