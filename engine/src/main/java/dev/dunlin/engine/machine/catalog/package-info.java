/** The state that every node derives from the same notices in the same order. */
package dev.dunlin.engine.machine.catalog;
