// Package reading names the assumptions that can be made about the missing samples.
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
// package decide pages by that. Package whatif evaluates a query in a [Reading], and package recording keeps a rule's steps in each.
//
// How an expression is written matters only for its questions of presence. All of that is in presence.go.
package reading
