// Package absence describes samples that are missing: which series of a producer, for what time, and why.
//
// An Absence is an Extent, which is a span of time with a Cause, and a Set of the producer's series. Series that the producer
// has no place for, because they were refused or have been forgotten, are described by their labels as Unlisted.
//
// Every list here is bounded. What does not fit is merged with its nearest neighbour, which names more and never less.
// An absence never changes once a reader may hold it.
package absence
