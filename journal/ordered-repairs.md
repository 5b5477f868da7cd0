# A query orders the repair of its own views

## The problem

While a region's backlog drained, nearly every dashboard got a 429, though no round of repairs seemed to take over 1.5 s. A trace showed two causes.

1. While cores were short, a round [rested](slabs.md#standing-back) for three times as long as it had run, and up to 15 s. Queries gave up after 2.
2. Without the rests it would not have been enough. Each of a sender's 16 queues has a piece of every host, so all 1,800 late hosts had changed again by the end of any round.
   By our estimate a round then cost 4 s of processor time over the cluster, and a query waits for one and a half.

## What we weighed

| option | why not |
| --- | --- |
| Cut before the late samples, and name their producers | An absent producer's `through` is its newest saved sample, and the answer must have all up to there |
| End the answer before the revised steps | That is done, but only the last 45 s are within `max_staleness` |
| Acknowledge a late sample after its repair | A queue has one push of 0.94 s in flight, so the backlog would never drain |
| The reader patches its own answer | That was the [first collapse](one-writer.md): no reading of samples is shared |
| **The writer repairs the views that queries are waiting for** | Chosen. A view is read every 15 s, and was repaired many times in between |
