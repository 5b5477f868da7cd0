// Package partial evaluates definitions over one producer's samples. Collectors and servers both run this code, which is
// why one can stand in for the other.
//
// # The problem
//
// Each producer feeds some hundred views, at every step. Prometheus's engine would match the same labels anew each time,
// though a host's series seldom change, and that is nine tenths of its cost. So the work is divided into what follows from
// the labels, which is done once, and what follows from the samples.
//
// # An example
//
// The view is sum by (code) (rate(x[5m])), and a host has x{code="200",path="/a"}, x{code="200",path="/b"} and x{code="500",path="/a"}.
//
//	once        a [Binding] notes that series 0 and 1 go to the group {code="200"}, and series 2 to {code="500"}
//	each step   a kernel hands each series' window to Prometheus's own rate, and adds the result to its group
//
// The two sums are the host's partial at that step. A collector sends it with the samples, and a server that gets none, or
// cannot use it, computes the same from the samples. A [Frame] holds one producer's samples while all its views are evaluated,
// so that rate(x[5m]) is computed once however many views group it.
//
// # What must hold
//
//  1. A kernel gives the same bits as the engine. Wherever it might not, as with histograms, the engine is used instead.
//  2. A collector's partial is not trusted: an [Acceptor] bounds it, and takes only groups that its host can feed.
//  3. An evaluation is bounded in time and memory, so that no view can stall a host or a server.
package partial
