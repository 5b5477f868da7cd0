// Package reading lays an assumption about the missing samples over the saved ones.
//
// Six hosts serve 10 requests a second each, and h0 falls silent. Nobody knows whether it has died or is only cut off.
// A minute later, these are the values of two queries:
//
//	              sum(rate(x[1m]))   sum(up)
//	as saved      50                 6          h0's last `up` is still in the lookback
//	Gone          50                 5          as a Prometheus that scrapes a dead h0 would say
//	CarriedOn     60                 6          as if nothing had happened
//
// Neither is an answer that could be certified. But what holds in both does not depend on what became of h0, and
// package decide pages by that. This package knows nothing of alerts.
//
// An [Overlay] is one [Reading] for one query. It has a patch for each series that the roster names and the reading
// changes, and applies the patch while the series is read. So a reading costs what the missing series do.
// To change a summary, those series are needed as they are saved too. [Sides] gives both from one read.
//
// What must hold:
//
//   - A reading changes only series that the roster names, and each by its own samples alone. So a producer's share of a
//     summary can be exchanged for its share in a reading.
//   - At one cut, Gone and CarriedOn are the same at a step whichever other steps are asked for.
//   - How an expression is written matters only for its questions of presence. All of that is in presence.go.
package reading
