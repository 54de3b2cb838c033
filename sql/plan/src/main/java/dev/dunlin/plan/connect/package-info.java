/** Sources and sinks, as the catalog has them. */
package dev.dunlin.plan.connect;
