package apiv1

import "github.com/cespare/xxhash/v2"

// Weight is for rendezvous hashing: an expression's home is the server whose URL weighs most for it. When one
// fails, only its expressions move, and they spread evenly over the rest. Both arguments are from Hash.
func Weight(expr, url uint64) uint64 {
	w := (expr ^ url) * 0x9e3779b97f4a7c15
	return (w ^ w>>32) * 0x9e3779b97f4a7c15
}

// Hash is the same in every process.
func Hash(text string) uint64 { return xxhash.Sum64String(text) }
