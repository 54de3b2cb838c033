/** Users, and what each may do. */
package dev.dunlin.plan.access;
