// Package partial carries a producer's part in each view from its collector to its shard.
//
// A host's partial for sum by (code) (rate(x[5m])) is its own sum for each code, at one step. An [Evaluator] in the collector
// computes it with the same program as a server would, and sends it with the samples. The server then need not read those. One that gets
// no partial, or cannot use it, computes the same from the samples. See journal/decisions/summaries/flat-programs.md for when that pays.
//
// A collector is not trusted. An [Acceptor] bounds each partial, and takes only groups that its host can feed. Now and then the
// server computes a step all the same, and sees whether that [Confirms] the partials.
package partial
