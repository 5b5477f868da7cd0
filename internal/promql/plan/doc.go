// Package plan turns PromQL into definitions that one producer can evaluate alone, and keeps numbered sets of them.
//
// # The problem
//
// A query can be computed ahead of time, host by host, only as far as no step of it needs two hosts' samples at once.
// rate(x[5m]) does not. A sum over hosts does, but can be put together from each host's own sum. A ratio of two sums
// cannot. So a query is split at its aggregations: what lies below one is a part, and what is left runs on the merged
// results. And 400 depots' dashboards should not be 400 unrelated things to parse, index and send to collectors.
//
// # An example
//
//	sum by (code) (rate(x{depot="d7"}[5m])) > 10     a query
//	placeholder > 10                                 what is left for the server that answers
//	Sum by (code) of rate(x{depot="d7"}[5m])         its part
//	Sum by (code) of rate(x[5m]), per depot, 15s     the part's definition, shared by all depots
//	that definition for depot="d7"                   the view that is computed and stored
//
// Only the views that somebody asks for are computed. A [Plan] lists them, each with how much of its past to keep.
//
// # What must hold
//
//  1. An expression is local only if each of its results comes from one producer's series. Over the fleet it is then
//     the disjoint union of itself over each producer.
//  2. A split gives what the whole query gives. A query for which that cannot be shown is not split, and is answered from raw samples.
//  3. A sketch is used only under operators that keep order, so that its bound carries through to the answer.
//  4. An ID is a hash of content, so every server and collector gives a view the same one. A plan never changes.
//
// All times are milliseconds.
package plan
