/**
 * Online backup and restore. A backup reads one completed checkpoint, which its replicas hold open,
 * and a restore loads it as blocks of rows that do not depend on the ring.
 */
package dev.dunlin.engine.backup;
