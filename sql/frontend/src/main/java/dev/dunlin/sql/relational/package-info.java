/** Builds plans from expressions over symbols, and works out facts about plans. */
package dev.dunlin.sql.relational;
