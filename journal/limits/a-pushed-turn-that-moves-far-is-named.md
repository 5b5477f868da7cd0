# A Prometheus that moves a target's turn by over half an interval leaves a gap (a limit)

**How it showed.** A simulated Prometheus pushes a target with its `up`, and moves its turn. That left a `gap` for good if the first scrape at the new turn came over 25 s after the last at an interval of 15 s, over 45 s at 30 s, and over 90 s at 60 s. At 5 s it left none.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Prometheus derives a target's turn from its labels and URL, which include `scrape_timeout`, and from its own host name and external labels. If one of those changes, the next scrape comes up to two intervals after the last.
For a turn that is drawn at random, that is too late for 1 target in 18 at 15 s, and 1 in 8 from 20 s on. A reload that changes none of them keeps the turn.

**Fix.** None is possible from what is pushed. At 30 s, scrapes at 0 s, 55 s and 85 s are what such a reload sends. They are also what is left if the scrape of 30 s was lost with its Prometheus, which came back under another host name.
`up` does not tell the two apart, as it has the same gap. In both, a sample was due and over 10 s overdue, and a window over that time has fewer samples than its interval promises. Leaving both clean would hide a loss, where naming both costs one gap of under an interval.
A collector [says when a turn has moved](../bugs/fixed/completeness/reload-moved-a-targets-turn.md).

**Test.** `TestAPushedTargetWhoseTurnMovesIsNotNamed` has the gaps of up to 45 s. For longer ones, `TestATurnThatMovesFarIsNamedLikeALossBeforeARestart` shows that both histories send the same bytes, and pins the answer.
