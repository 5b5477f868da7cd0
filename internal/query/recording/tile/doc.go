// Package tile is how a recording rule's steps lie in memory.
//
// A [Tile] has up to 256 steps of all the rule's series, and a [Row] has a rule's tiles in order. Neither changes once it is shared,
// so a request reads a row without a lock while others replace it. A tile knows which of its steps have been evaluated:
// a graph of a month wants one step in hundreds, and a late sample costs only the steps from its time on.
//
// [Row.Collect] finds the steps that a selector has [Wanted], and lists those that are lacking. [Cut] makes tiles of them
// once they are evaluated, and [Row.With] adds those.
//
// Each series of a tile has a [Total], and so has each run of 32 tiles. So sum_over_time(r[30d]) at 15 s reads the points of two
// tiles and under a hundred totals, in place of 172,800 points.
package tile
