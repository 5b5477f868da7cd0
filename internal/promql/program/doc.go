// Package program evaluates all the views that one producer feeds. Collectors and servers both run this code, which is
// why one can stand in for the other.
//
// # The problem
//
// Each producer feeds some hundred views, at every step. Prometheus's engine would match the same labels anew each time,
// though a host's series seldom change. It would also take the same rate again for each panel that groups it another way.
// The arithmetic that is left takes a few microseconds, so the rest of the cost is waiting for memory.
//
// # How it works
//
// All that follows from labels is settled once, by [Frame.Bind]. It compiles a view into a routine: a list of instructions, which know
// series only by their places in a list. Hosts that are alike get the very same routine, so it stays in the processor's cache.
// What is a producer's own is its [Program], which is three flat arrays:
//
//	view                           routine                          series     cells
//	sum by (code) (rate(x[5m]))    rate[5m] of 0 1 2 -> {0 1} {2}   7 4 9      0 3
//	sum(rate(x{code="500"}[5m]))   rate[5m] of 0     -> {0}         9          0
//
// [Frame.Run] then goes through those. Each function is taken once of each series, here of series 9 for both views. Views that have the
// same routine and series, such as a host's part in its depot's sum and in its region's, share the partial sums too.
//
// Each instruction works on all the steps at once. It has its samples from one of three places:
//
//	the newest steps      a recent.Store, which slides each window on by a step
//	any other steps       one read of the raw store, along which the windows slide
//	windows of hours      the raw store's aggregates; see package window
//
// A view that treats each series by itself is bound in fragments. So a new pod of a large producer compiles only the last of
// them, and no run needs memory for all of its series at once.
//
// # What must hold
//
//  1. A routine gives the same bits as the engine. Wherever it might not, as with histograms, the engine is used instead.
//  2. Sharing only saves time and memory. No result depends on it.
//  3. An evaluation is bounded in time and memory, so that no view can stall a host or a server.
package program
