/** The replicated input log. */
package dev.dunlin.log;
