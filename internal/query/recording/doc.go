// Package recording keeps the steps of recording rules, so that a recorded name costs what a stored series does.
//
// # The problem
//
// Prometheus evaluates a rule when its timer fires, and stores the result. A new rule then has no history, and a step that
// was evaluated while a host was late is wrong for good. Putting the rule's expression in the place of its name has neither
// fault, but a month's window over it evaluates a month of steps for every query, and layers of rules multiply. So here a
// rule's steps are a cache of its expression, which knows when it is out of date.
//
// # An example
//
// The rule errors:ratio5m reads samples, and errors:ratio30d is avg_over_time(errors:ratio5m[30d]). A panel asks for the second.
//
//	bind    the [rulebook.Book] finds the rules that each selector can match. The query's producers are those behind them
//	open    a [Session] at the request's cut works out the steps that are read, here the newest, and the [Evidence] on them
//	fill    no tile has that step yet, so its [Source] evaluates the rule as a query, at the same cut. That opens and fills
//	        a [View] in turn, of 172,800 steps of errors:ratio5m. All but the last are in tiles
//	select  the engine reads the tiles as series. A window takes a whole tile's total, and points only at its two ends
//
// Then a host sends what it had spooled for the last minute. The roster lists a revision from that time on. The next session
// that reads either rule drops its steps from there on, and evaluates them again.
//
// # What must hold
//
//  1. A step has the value of the rule's expression at that time and at the request's cut, unless it is pinned, or its
//     imported results stand (see imported.go). The [Cache] changes only what that costs.
//  2. A step is shared only if nothing but a revision can change it. What else it depends on, such as the absences that a
//     reading makes up for, is its basis, and is compared at each read.
//  3. Who is named and what is withheld come from the rosters at the request's cut, and never from a tile.
//  4. A rule's version covers all the rules that it reads, and no others. So an edit costs only the steps that it changes.
//
// Package rulebook knows the rules' text, tile has their steps in memory, and pinned has those that outlive their samples.
// All times are Unix milliseconds.
package recording
