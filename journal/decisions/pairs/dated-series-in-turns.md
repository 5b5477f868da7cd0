# Dated series and imports, under one sender a turn

> Current. Why a lane speaks for a kubelet's series from before its term, and why a troubled seam after an import is named.

## The problem

Of the worlds that [one sender a turn](turns.md) got wrong, 45 of 770 were of a target that dates its series, and 37 of 770 had an import.

A dated sample is up to 30 s older than the scrape that has it. So a new owner's first samples fell into the old owner's term. Three places in the code each tried to catch them,
and a sample that none caught was neither shown nor named.

No family had a kubelet on a plain day at 15, 30 or 60 s. The new family `kubelets` showed that a rolling restart named every kubelet for half a minute of history at 30 and 60 s, and once ended a series that went on.

## Dated series

| option | result |
| --- | --- |
| Publish all senders' samples, since they are the target's own | Not built. At 60 s it doubles the samples in a window, and a standby's backlog changes clean answers. |
| A lane speaks from an interval and 30 s before its term | 3 wrong of 770 at 10 s. But at 30 s it published the new owner's scrape before its first, and 96 of 150 worlds had a turn twice. |
| **A lane speaks from 30 s before its term** | Chosen. One function decides each sample: it is published unless the other speaker has vouched for its time, and otherwise what it leaves outdated is named. |
| Let any contender's cover clear the owner's gap | Not built. The verdict would have to read the published series for every old gap. |

`kubelets` now passes all 450 worlds, and names nobody.

Wrong guesses:

- **A former owner's cover is a promise.** The seal does not wait for a standby, so beyond its newest sample that is only a guess. It must still count when a sample is decided, since an answer may have been clean by it. Using one notion for both changed 44 of 3,000 worlds.
- **Holding the seal 30 s back for every new owner** doubled the needless naming, by making answers older. A punctual owner has read all that was measured before its last turn.
- **A series is dated if its sample has no `up`.** In a backlog the `up` may only be behind, so a time on the target's schedule proves nothing.

About a fifth of the `dated` worlds name a host needlessly, as before. Their measurements come at whole seconds, which a lane takes for a timer's, so it does not trust its count. Each sender alone is named there too.

## Imports

Nearly all wrong worlds had a live sender whose first three scrapes failed, were missed or changed labels. Those were decided before the import came, and before the interval was known.
Mending them one by one was tried for two causes, and left 40 of 5,000. Naming the seam, whenever anything else happens within two intervals of it, left 2 of 4,000. It costs half a minute of history of a host that was in trouble, and names 1 in 120 of those worlds needlessly.
