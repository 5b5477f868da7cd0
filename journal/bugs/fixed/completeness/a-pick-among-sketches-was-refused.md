# Two dark hosts refused a declared `max` of quantiles

**How it showed.** `max(quantile by (dc) (0.9, x))` was declared, and two hosts of a depot that it did not pick went dark. With `source=summary` it got a 422, for a `max_error` of 0 that nobody had given.
With `source=auto`, each refresh asked for the exact quantiles, while its certificate said `summary`.

**Found by.** An independent test of recorded histories.

**Cause.** [The fix for rankings](rankings-show-a-dark-group.md) evaluates the members, to see which is picked. It demanded that they be exact, which a sketch is not.

**Fix.** An answer from a sketch evaluates them with the client's own `max_error`, and so from the sketch among whose values it picks. An exact answer still has exact members.
If `source=summary` cannot give the members closely enough, the pick is withheld, as when they are not planned.

**Cost.** None.

**Test.** `TestAPickAmongSketchesNeedsNoRawSamples` in `internal/query`. It also demands that `min`, which picks the dark depot, is withheld.
