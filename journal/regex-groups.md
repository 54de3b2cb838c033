# What the groups of a regular expression hold

RE2 finds the same match as PostgreSQL, but may divide it otherwise. PostgreSQL makes each group as long as it can, from the left. RE2 takes the first alternative that fits. So `(a|ab)(b?)` gave
another first group, in silence.

| option | why not, or why |
|---|---|
| Divide the match as PostgreSQL does. Argued, not built | It tries many places for each boundary, so a pattern's time would no longer be linear |
| Refuse all groups but those of single characters. Argued, not built | It refuses `^https?://(?:www\.)?([^/]+)`, the best known pattern of all |
| Refuse to read groups unless RE2 is sure to try the longer ways first. **Chosen** | `RegexGroups` decides that from the pattern. It also refuses some harmless patterns, and every repeated group |

We compared 30,000 random patterns with PostgreSQL 15, on 40 texts each. Each gave the same groups or was refused. We did not count the refusals.
