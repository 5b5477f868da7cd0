# A pushed series' losses just after its target had recovered were clean

**How it showed.** A target failed and recovered. One of its series lost its next samples, and was back within 90 s. Those steps were named until then, and clean afterwards.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** That time was kept as if the series had no interval, so its next sample passed for its second.

**Fix.** It is kept with the series' interval, and stays a gap if a turn was missed. As before, it counts against no group, since most such series had ended with a restart.

**Test.** `TestASeriesThatIsBackLaterThanItsTargetStaysNamedUntilThen`.

**Cost.** It takes format 5. A series that a restarted target exposes only a little later is named for that time.
