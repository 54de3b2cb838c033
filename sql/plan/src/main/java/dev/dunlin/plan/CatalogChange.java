package dev.dunlin.plan;

import java.util.List;

/**
 * The relations that may differ between two catalogs, each in its catalog's order. One that has
 * been altered is in both lists, and so may be one that has not.
 */
public record CatalogChange(List<Relation> gone, List<Relation> come) {}
