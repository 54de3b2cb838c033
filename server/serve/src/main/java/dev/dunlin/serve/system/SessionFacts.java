package dev.dunlin.serve.system;

import java.util.List;
import java.util.Map;

/** What the catalog shows of the session that asks. */
public record SessionFacts(
    Map<String, String> settings, List<String> preparedStatements, List<String> cursors) {}
