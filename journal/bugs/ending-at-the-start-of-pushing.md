# A series that is away just as its Prometheus begins to push can be named until it is back (open)

**How it showed.** Remote write began with a series' stale marker, and the series was back 45 s later. That time is a `gap`, though nothing is missing. Random imports named too much in such ways once in 200 runs.

**Cause.** A first gap is judged at the third sample, when the roster no longer knows that the first was a marker. An import that leaves out `up` likewise cannot vouch for a marker from a time for which `up` was pushed.

**Fix.** None was tried. It names too much, and never too little.

**Test.** `TestAnEndingAtTheStartOfPushingIsNoGap` in `internal/cli/importer` is expected to fail.
