# An alert resolved as more of its hosts went dark, or came back with a gap

**How it showed.** Traffic was a steady 60 a second, and `sum(rate(...)) > 36` was firing. Six hosts lost samples at different times, and it resolved. So did a mean when dark hosts came back. And a minute's rate over five minutes' paged as a surge, a minute after a gap.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** An alert that was found true without the missing producers was allowed to end without them, also when others had gone since, when some were back with half a window, and when the rule could no longer be decided from those present. For the surge, the hosts were left out of the long window, which lacked them, but not out of the short one.

**Fix.** A withheld group says when a producer last went. Such an alert ends only if it was true after that, nobody is back with a gap, and the step can be decided without the missing. Two totals are not alike if only the longer window lacks a producer that both select.

**Test.** `TestAnAlertDoesNotResolveAsMoreHostsGoOrComeBack` and `TestAShortWindowThatIsWholeAgainIsNoSurgeOverALongOne` in `internal/ruler`.

**Cost.** In a group whose hosts keep coming and going, an alert may resolve only once the group is covered again.
