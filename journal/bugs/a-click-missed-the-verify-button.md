# A browser test's click could miss the button that verifies

**How it showed.** `TestBreakingTheDemo` failed once in CI. The button had been clicked, and showed no sign of it.

**Cause.** Most likely, the line that describes the query's metric arrived between finding the button and clicking at its place, and moved it. That was not reproduced.

**Fix.** The tests press that button with the keyboard, as they do other controls that may move. They expect the same of it.

**Test.** `TestBreakingTheDemo` in `tools/browser`.
