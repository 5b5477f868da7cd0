# One team's template muted all alerts

**How it showed.** A template that defined `"\x00"` looped for ever, and took every worker even after its file was deleted.

**Found by.** An independent test of teams and bad input.

**Cause.** The count of rounds parsed it under that name, and let pass what it could not parse.

**Fix.** It is parsed under the name by which it is expanded, and what does not parse is not run. A call of the rule's own name is counted too, and each call pays for its stack.

**Test.** `TestNoNameOrNestingLetsATemplateEscapeItsCount` in `internal/ruler/evaluate`.

**Cost.** None known.
