# The hole that a new label leaves was never named

**How it showed.** A reload gave a Prometheus's targets a new label. For some seconds clean answers counted 6 of 10, and [went on doing so](../../../limits/a-new-label-leaves-a-hole.md) when asked later.

**Found by.** A developer, with real senders. A second reading of the limits found that its twin forces the same answer only until the first new scrape.

**Cause.** The old series' markers are dated at their next turn, and the first scrape under the new labels can be later. Only a target that came back under the same labels had that time named.

**Fix.** From format 9, once the old `up` has its marker and a new one has begun within two intervals of its last scrape, the old target's series have a gap in between. The two must differ only by labels that one lacks.

**Cost.** Such a reload names a target for under an interval, and so does one target that passes its `instance` and job at once to another with more labels. A label that changes its value still leaves a clean hole.

**Test.** `TestTheHoleOfATargetThatGainsALabelIsNamedOnceItIsBack` in `internal/query`, which replaces the test that pinned the clean hole.
