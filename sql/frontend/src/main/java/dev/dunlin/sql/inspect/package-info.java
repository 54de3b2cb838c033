/** Interprets the queries that tools send to PostgreSQL's catalog. */
package dev.dunlin.sql.inspect;
