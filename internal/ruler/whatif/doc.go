// Package whatif answers a query in a reading: as if the missing hosts were gone, had carried on, and so forth.
//
// Package reading names those assumptions, and package decide says what they are for. Here each becomes a [query.Assumption].
// The query engine fixes the cut, chooses the source and certifies as it does for a client, and asks the assumption for what is missing:
//
//	summaries    the missing producers' share of each view is exchanged for their share in the reading (exchange.go).
//	             The rules of one step share that (shares.go), and a silent producer's lasts for several steps (package still)
//	raw samples  an overlay patches the missing series while they are read (package overlay).
//	             The complete producers are read once for all the readings at a cut (apart.go)
//
// Where the reading Gone can only take results away, the saved samples are tried first, and mostly have none ([overlay.OnlyShrinks]).
//
// Nothing is withheld from the value. Instead the [Answer] says what the value rests on (describe.go).
// All that this package knows of a request comes from its [query.Snapshot].
package whatif
