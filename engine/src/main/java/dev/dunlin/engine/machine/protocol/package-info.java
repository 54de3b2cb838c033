/** What the engine logs and sends, with its binary forms. */
package dev.dunlin.engine.machine.protocol;
