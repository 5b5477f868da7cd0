# A browser test's click could miss the button that verifies

**How it showed.** `TestBreakingTheDemo` failed once in CI. The button had been clicked, and showed no sign of it.

**Found by.** The project's own tests or fault scenarios.

**Cause.** Most likely, the line that describes the query's metric arrived between finding the button and clicking at its place, and moved it. Every other click in those tests had the same race.

**Fix.** A click that lands beside its element is kept from the page, and aimed again. It is still the mouse's, so a button that is covered fails the test.

**Test.** `TestAClickFollowsAButtonThatMoves` in `tools/browser`.
