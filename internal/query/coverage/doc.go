// Package coverage decides which results of a query lack too many producers to be shown.
//
// Ten pods serve a shop, and five fall silent. Within a minute, sum(rate(requests[1m])) has halved.
// The number is right for the samples that were saved, and false of the shop. Two questions follow.
//
// Is the result shown? [Rule.Withhold] finds the groups that each absent producer would have fed,
// and withholds those in which too small a share is complete: here 0.5, against a min_coverage of 0.9.
// A group is a [Pattern] of labels, which is followed up through the expression, so that what is
// computed from a withheld group is withheld too.
//
// Are the five really missing? If five new pods of the same job started as they stopped, it was a
// deploy. [Replacements] pairs each old pod with one new one, and then nothing is withheld.
//
// None of this is worked out anew for each request. A [Cache] keeps a producer count for each operand: for each class of
// producers that feed the same groups, a timeline of how many are missing and how many complete. The five pods
// are entered once, and taken out when the roster says something new of them. Any grid is then judged
// by looking up its steps, whether five are missing or five thousand.
//
// Entering a producer takes one pass over its catalog, which gives its footprint: the groups of each series. Those of any absence then follow
// from its bitmap (footprint.go, enter.go). Hosts of one kind share a footprint. A [Room] bounds the bytes that all caches keep.
//
// What must hold:
//
//   - Every answer is a pure function of the expression, the grid and a completeness report of the roster. No
//     value is looked at, so summary and exact answers are held to one rule by one piece of code. Only the
//     groups of count_values go by values, and [Rule.ByValue] has those evaluated at the cut.
//   - A cache changes no answer. naive_test.go has the same rule without one, and a fuzz test holds them together.
//   - Knowing less is safe. A label that cannot be followed withholds more, and a label that is not known to
//     change in a deploy excuses nobody.
package coverage
