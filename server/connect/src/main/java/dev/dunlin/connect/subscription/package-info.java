/** Follows a PostgreSQL publication over logical replication, for {@code CREATE SUBSCRIPTION}. */
package dev.dunlin.connect.subscription;
