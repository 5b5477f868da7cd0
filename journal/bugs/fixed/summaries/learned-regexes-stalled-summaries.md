# Learned regular expressions stopped the summaries of every shard

**How it showed.** One learned query of 36 selectors, with 290 wildcards each, left a declared panel without any reply, also after a restart.

**Found by.** The outside review of 0.2.

**Cause.** The limit on wildcards was for each selector, and views were matched with every series without a deadline.

**Fix.** The limit is for the whole query. Matching is timed, and a view that takes over 20 µs a series is closed. A declared view has 25 times as long. Learned views with more than a few wildcards are not sent to collectors.

**Test.** `TestALearnedViewThatIsSlowToMatchIsClosedAndSentToNoCollector`.

**Cost.** Such queries are answered from raw samples.
