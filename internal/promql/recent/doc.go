// Package recent keeps what one producer's next steps will read in memory, so that a step takes from the raw store only
// the samples that are new, and costs the same whatever the length of its windows.
//
// # The problem
//
// rate(x[30m]) is evaluated every 15 s, and all but two or three of its samples are those of the step before. Reading and
// decoding them again takes twenty times as long as the rest of the step. Keeping them as floats would take 8 GB for 40,000 hosts.
//
// # How it works
//
// Series that have the same timestamps, and are put to the same uses, form a band. Whatever follows from the times is worked
// out once for all of them. Each scrape is a row, which is appended to a queue of bytes as its differences from the row before.
// Each edge of each window is a cursor in that queue, which holds one row as floats, and only ever moves on:
//
//	                 rate(x[5m])                               rate(x[1m])        newest
//	cursors          [1200 88 7]                               [9400 95 7]        [9911 97 8]
//	queue    dropped | +70 +1 0 | +66 0 0 |  ...  | +71 0 0 | +69 +1 +1 | ...
//
// A rate reads only the two ends of its window, and the resets between, which are noted as they arrive. Its window can begin only
// at certain times, so only the first row after each of those is queued. Sums and extremes take rows in at one cursor, and out
// at another. Other functions, such as predict_linear, have their whole windows decoded.
//
// Nothing reads the middle of a long rate or sum, so that is not kept. The start of such a window has a short queue of its own,
// which is filled from the raw store every few minutes.
//
// If some series miss a scrape which the others have, or end before them, their band splits in two. So each queue of a sender that is
// behind comes to have bands of its own, which take its samples as they arrive. A series is read again in full only if it is new,
// or a sample has come for the middle of its past.
//
// # What must hold
//
//  1. A [Store] is only a cache. It has exactly the samples of its source up to [Store.Through], so its owner must call
//     [Store.Rewind] for every sample that has come late, and [Store.Empty] after a deletion.
//  2. Its steps never go back.
//  3. Each result has the same bits as the engine's.
package recent
