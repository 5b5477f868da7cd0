# An outage was clean if its series was given up while its next sample was on the way

**How it showed.** In untidy seed 11102498 a queue lost its requests for seven minutes. A sum over half an hour was then short and clean.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A pushed series ends after five minutes, and later steps no longer lack it. If it comes back, that time becomes a gap. But a sample that was dated before the ending first cut the absence short, and what was left of it was then overlooked.

**Fix.** That too becomes a gap.

**Test.** `TestASeriesThatWasGivenUpWithItsSampleOnTheWayHasAGap`, and the seed in `TestSeedsOfAFleetThatOnceFailed`.

**Cost.** It takes format 5.
