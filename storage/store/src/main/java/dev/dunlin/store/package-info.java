/** The containers that hold rows and operator state. */
package dev.dunlin.store;
