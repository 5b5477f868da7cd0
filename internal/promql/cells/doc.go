// Package cells is where producers' values are added up, before they are stored.
//
// A cell is one group of one view at one step. A host feeds some hundred cells at every step, and nearly always the same
// ones. So a [View] numbers its groups for good, and whoever evaluates a producer looks each group up by its labels only once.
//
// A [Sheet] is the cells of one piece of work. It has a [Patch] for each view that the work is about, on that view's own steps:
//
//	sum by (code) (rate(x[1m]))   12:00:00  12:00:15
//	  group 0  {code="200"}       state     state
//	  group 1  {code="404"}       (no memory, until it has a value)
//	  group 2  {code="500"}       state     state
//
// Several cores fill a sheet each, from different producers. States are exact, so the sheets then add up to the same bits in any order.
package cells
