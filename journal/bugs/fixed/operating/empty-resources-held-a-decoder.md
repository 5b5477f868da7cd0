# An export of empty resources held a gateway's decoder

**How it showed.** A megabyte with 500,000 OTLP resources and no metrics made 2.8 GiB of garbage.

**Found by.** A developer, on adding a gateway's routes to the test of each route's costliest inputs.

**Cause.** Each resource gets its own translator, and only metrics and points count against an export's limit.

**Fix.** A resource without metrics is passed over. One with a metric still makes 6 KiB of garbage.

**Test.** `TestNoRouteTakesMoreMemoryThanARequestMay`.
