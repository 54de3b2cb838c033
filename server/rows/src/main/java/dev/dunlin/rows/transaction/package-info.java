/** The writes that wait for a COMMIT: how they are kept, read and saved. */
package dev.dunlin.rows.transaction;
