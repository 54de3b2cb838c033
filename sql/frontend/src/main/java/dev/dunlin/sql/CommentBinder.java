package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.Comments;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.sql.grammar.SqlParser.CommentContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.List;

/** Binds COMMENT ON. */
final class CommentBinder {
  private static final int CHARACTERS_MAX = 10_000;

  private CommentBinder() {}

  static AccessChange bind(CommentContext node, Binding binding) {
    String text = node.string() == null ? "" : Literals.string(node.string());
    Limits.checkSize(text.length(), CHARACTERS_MAX, "a comment", "characters");
    return new AccessChange.Comment(subject(node, binding), text);
  }

  private static Comments.Subject subject(CommentContext node, Binding binding) {
    String kind = (node.MATERIALIZED() == null ? "" : "materialized ") + Names.of(node.label());
    List<String> parts = Names.parts(node.name());
    return switch (kind) {
      case "schema" -> new Comments.Subject(Names.dotted(node.name()), Comments.Subject.SCHEMA);
      case "table", "view", "materialized view", "index" -> {
        Relation relation = binding.target(node.name());
        if (!relation.kind().words().equals(kind)) {
          throw Errors.at(
              node.name(),
              SqlState.WRONG_OBJECT_TYPE,
              Errors.quote(parts.getLast()) + " is " + relation.kind().withArticle());
        }
        yield new Comments.Subject(relation.name(), Comments.Subject.RELATION);
      }
      case "column" -> {
        if (parts.size() == 1) {
          throw Errors.syntax(node.name(), "column name must be qualified");
        }
        Relation relation =
            binding
                .searchPath()
                .find(parts.subList(0, parts.size() - 1))
                .orElseThrow(() -> Binding.undefined(node.name()));
        // The cluster checks this too, but the error below would tell of its columns.
        binding
            .catalog()
            .access()
            .user(binding.context().userId())
            .ifPresent(user -> new Permissions(user, binding.catalog()).checkOwns(relation.name()));
        int place = relation.fields().stream().map(Field::name).toList().indexOf(parts.getLast());
        if (place < 0) {
          throw Errors.at(
              node.name(),
              SqlState.UNDEFINED_COLUMN,
              "column " + Errors.quote(parts.getLast()) + " does not exist");
        }
        yield new Comments.Subject(relation.name(), place + 1);
      }
      default -> throw Errors.unsupported(node.label(), "a comment on a " + kind);
    };
  }
}
