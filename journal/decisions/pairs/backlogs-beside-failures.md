# A backlog beside the owner's failure

> Current. Why the recorder found healthy pairs named and scrapes hidden, which four rules ended most of that, and what must stay hidden.

## The problem

Every run of [the recorder](../../checks/promise-check-17.md) with pairs failed. A host stayed named as `failing` though its replicas had every scrape between them, or a scrape of a backlog stayed hidden, with its time named.

A run takes four minutes and has eight pairs. `TestAPairWithSpellsOfTrouble…` has the same troubles without processes, but it excused both kinds. Held to the recorder's own two checks, 600 of its pairs took half a minute.
About a quarter had each of two kinds of needless name, which the recorder finds only if it happens to ask for that window.

## What each rule gains

These are pairs of the seeds 0 to 599, and each row includes those above it. A tenth of the pairs, whose replicas have the same timestamps, are counted apart below.

| rule | named as failing | named as a gap | hidden, as its time was clean |
| --- | --- | --- | --- |
| `46ae9285` | 143 | 162 | 11 |
| A failure's marker is withheld also for a series that a cut-off rival has never had. One published marker had the whole target cut off. | 38 | 71 | 11 |
| A new owner's failed scrape ends nothing, and a withheld marker waits while a rival's turn does. | 28 | 37 | 11 |
| If only some series have a marker in a step, only those are named (`cutOffAt`). | 17 | 7 | 11 |
| A turn just before failed scrapes takes them out of their term, if the next good one is within a step. The lead-in of a hole is named while a rival is unheard (`leadins.go`). | 2 | 5 | 3 |

The last two rules were built together, but only the first can lift a name, and only the second frees a time. The seal now also waits at a standby's turn after a backlog, which freed two of the last three.
On 1,200 seeds that nothing was tuned for, the three columns are 5, 11 and 1. One more hid a scrape for a cause that I have not traced.

**The lead-in** is the only rule that names more. A standby can have the owner's missing scrape up to half an interval sooner. The seal waited there only if the hole was the owner's newest turn, so after a backlog that time was clean before the standby was heard.
Now a hole that is named anyway begins that much sooner, until the standby has been heard beyond it. If that one is dead, it stays so.

The enumerated worlds have few series that begin while a replica is cut off, and so gain nothing. Seed 11001 names a host needlessly in 458 of 24,654 before, and the new seeds 11003 and 11004 in 450 and 458 after.
Those two had no wrong answer at their first try, and 11004 had two named holes that stay unfilled, as they do before. The stricter check found one wrong answer in 1,800 further pairs: a backlog stepped over an ending that its lane had taken from the rival's marker, and the ending was published all the same. It is now void.
Seed 11005 then had no wrong answer or hole, and named a host needlessly in 451 worlds.

The recorder ran with only the parts for pairs and resets. At `46ae9285`, seed 310001 hid a scrape and named two pairs. With these rules, the seeds 310002 to 310009 hid no scrape and named no pair, in 150 or 180 s of faults each.
Seven held every promise. In 310004, on cores that were short, under half of the undeclared queries came from summaries (P51), which I have not traced.

## What failed

- **To leave the few marked series to the audit** gave six wrong worlds of one seed. The audit takes a closed tail for spoken by its last scrape, which a cut has moved. They are now named outright.
- **To publish no marker wherever a rival had the series at that time** left two Pushgateways' series standing for five minutes. The owner must have the series again.
- **To take any counter's value that lies between its two published neighbours** fakes no reset, but showed no scrape more. The turn is decided before its later neighbour has come. It was landed in `d4a5c5be` and taken out again.

## What stands in the way

- **A restart that neither replica saw as a fall** cannot be shown, since a clean counter falls only if one did. Nor can replicas that read out of order. Those hide a scrape in about 1 of 25 pairs whose target restarts, so twelve runs of the recorder with four such pairs each will seldom all pass.
- **Replicas with the same timestamps** leave a named millisecond in about half of such pairs, and some hide the scrape that has the time of the other's failure.
- A turn that was withheld is never looked at again, though a later scrape may prove it harmless.
