// Package column keeps the recent samples of one producer's selected series in memory, so that a step of the summaries
// reads from the raw store only the samples that are new.
//
// # The problem
//
// rate(x[30m]) is evaluated every 15 s, and all but two or three of its samples are those of the step before. Reading and
// decoding them again was two thirds of a step. But keeping them all, as plain floats, would take 8 GB for 40,000 hosts.
//
// # How it works
//
// Most functions look only at the ends of a window. So series are put in bands, by their [Use] and by how far back they are read.
// A band is a row of pages, each with a fixed span of time:
//
//	       the window of rate(x[30m])
//	    |<---------------------------------->|
//	[values] [      ] [      ] ... [      ] [values]
//	[times ] [times ] [times ] ... [times ] [times ]
//
// Every page has the samples' times, which the series of one scrape share. Only the pages in use have values, packed so that any
// one can be read by itself. When a window's start comes to a page without values, those are read from the raw store once more.
// Counter resets and stale markers are noted as samples arrive, so a rate takes the same few steps whatever its window.
// For sums and extremes, two floats stand for each page in the middle. Other functions, such as predict_linear, keep all values.
//
// A [Store] is a producer's bands. A [Reader] brings it up to date and reads it.
//
// # What must hold
//
//  1. A store is only a cache. It has exactly the samples of its source up to [Store.Through], so its owner must call
//     [Store.Rewind] for every sample that has come late, and start afresh after a deletion.
//  2. A read of anything that the store lacks is an error, and never a shorter answer.
package column
