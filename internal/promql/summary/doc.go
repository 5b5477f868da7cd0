// Package summary holds the mergeable states of PromQL's aggregations: exact sums, counts, extremes, moments, and
// sketches of quantiles and distinct counts.
//
// # The problem
//
// A sum over a fleet is put together in pieces: each host adds up its own series, each shard its hosts, and a server the
// shards. Floats round at every addition, so the result would depend on who added what, and in which order. Replicas
// would disagree, and a summary could never be checked against the raw samples bit for bit. Nor could one host's share be
// taken out again when its late samples arrive.
//
// So a [State] does not round. A sum is kept as an integer that is wide enough for every bit of every term, and is rounded
// once, when it is read.
//
// # An example
//
// Three hosts have the values 1e20, 1 and -1e20.
//
//	as floats   (1e20 + 1) + -1e20 = 0     but (1e20 + -1e20) + 1 = 1
//	as states   1 in any order, and with the same encoding
//
// Then the second host's late sample makes its value 3. Its old state is retracted from the total and the new one merged,
// which gives the same bits as starting afresh. A minimum cannot always do that, as it has forgotten the runner-up. It says so,
// and the caller computes it again.
//
// A quantile cannot be exact in bounded space. Its state counts values in bins whose edges are fixed powers of two and their
// roots. Counts add exactly, so the only error is a bin's width, and [State.Quantile] gives the interval that holds the true value.
//
// # What must hold
//
//  1. A state depends only on the multiset of samples in it. Neither the order of additions nor the grouping into merges
//     changes a bit of its answers or of its encoding.
//  2. A merge that is retracted leaves no trace.
//  3. NaN, the infinities and histograms give what Prometheus gives.
//  4. Encoded states come from collectors, and are not trusted. Bad bytes get an error, and never a panic.
//
// # The encoding
//
// Counts are uvarints.
//
//	state  = kind|0x80 if any histogram, floats, [histograms], [of floats], [of histograms]
//
//	           of floats                    of histograms
//	Sum        total                        layouts
//	Count      -                            -
//	Min, Max   8 bytes of rank, copies      -
//	Value      8 bytes                      layouts
//	Moments    total, total of squares      -
//	Quantile   cells                        -
//	Ranks      cells, slack                 -
//	Distinct   cells, [registers if none]   -
//
//	total   = length<<2|negative<<1|special, [varint exponent of 256, magnitude], [NaNs, +Infs, -Infs]
//	cells   = length, then for each: key less the previous key, count, [total]
//	layouts = length, then for each: size, schema and bounds, cells with totals
//	registers = for each that is set: registers skipped<<5|level, then 0
package summary
