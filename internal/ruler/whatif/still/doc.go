// Package still keeps what silent producers give to the next steps of alerting rules.
//
// When a region goes dark, a rule on sum(rate(requests[5m])) also asks what that sum would be had the region's hosts
// carried on. So it takes their share out of the summary, and puts in what they would have had. Both come from their raw samples
// of the last 20 minutes, which costs a hundred times as much as the rest of the step.
//
// But a host that says nothing cannot change either of them. So the first step that misses a host works out its [Share]
// for the following steps too, from the same samples, and leaves it on a [Shelf]. A host that comes or goes costs only its own share.
//
// A share is used only while its producer is exactly as it was: the same series, the same last sample and the same
// missing time, with no revision or deletion since. So a decision never depends on what is kept.
package still
