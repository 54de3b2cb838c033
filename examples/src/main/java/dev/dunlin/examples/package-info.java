/** Short programs that use Dunlin. */
package dev.dunlin.examples;
