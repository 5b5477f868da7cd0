# Where turns end: read what is published, and name what differs

> Current. Why clean answers of [one sender a turn](turns.md) lacked a series, or had a stale one or one too many, and what ended that.

## The problem

Of 23,434 enumerated worlds (`-family all -several -sample 770 -seed 5902`), 132 had a clean answer that was `absent`, `outdated`, `surplus` or `twice`. That leaves out dated series and imports. In nearly all, both senders were in trouble.

For each I printed the terms, each lane's claim and the published series side by side. One fault was behind many of them. **The verdict never looked at what is published.** It inferred that from the terms, and so assumed that each copy had foreseen everything. But a published sample is never taken back:

- The last owner's marker has the very time of the next owner's value.
- A marker was withheld for a rival's backlog that never came.
- A failed scrape's `up` outlives its term, once a good scrape has cut that out.
- A term beside another's failed scrapes has no `up` of its own, and the other's has other labels, or stops.

## The options

| option | why, or why not |
| --- | --- |
| Another naming in the copy for each case | There were five already. Each names for good, and the next order of arrival needs the next one. Not built. |
| A record of what each series shows | It needs no read, but it is state for each series, in checkpoints, which every writer must keep right. Not built. |
| **Read the series, and hold it against its owners' claims** | It knows no cause, so it also holds while others change the copy. It costs reads. |

`publish/audit.go` is the third. It reads one of each run of series that have fared alike, only for a target that has lately changed hands or lacked something, and only if the series has had a marker or a failure.
Without that last condition a pair that is a minute behind read 7,280 times where a punctual one reads 2,002, which a test forbids.
It looks back as far as the other gaps do, so 15 minutes, or to the start of a backlog. It skips dated series, and what not every replica is sure to have kept.

## The other causes

The audit makes the published series agree with its owner. What a rival has besides is for `publish/holes.go`.

| cause | the rule now |
| --- | --- |
| A closed seam lasts up to an interval and a half. In its last third the owner or a rival had a series that the last scrape lacked, or the series had ended while both were down. | That *overtime* is clean only if nothing speaks against the last scrape. |
| A dispute was measured from the start of the term. A missed scrape, new labels or a change of hands gave it a second grace. | It lasts as long as the two lanes differ. |
| A scrape that failed while its lane had no series left counted as good. | The `up` says what has failed. |
| A removal was excused though its sender did not have the turn, or had only moved the target. | It must follow that sender's own scrape, and last. |
| The slack on a step was 2%. At 60 s, a seam of 91 s and a step of 29 s passed. | It is at most 500 ms. |
| A late lane had taken the other's ending for its own, and then claimed to have been away. | A step of one interval is no time away, and a longer one stays named. |
| A backlog reopened settled time only if a series began or ended in it. | Any sample does, from its sender's newest before that. |
| A new target's first gap passed for its interval, though a rival had shown a shorter one. | `publish/firstgaps.go` names it. |

The rest were plain slips. A verdict was not worked out again after a waiting turn, a rival's late scrape or a withheld marker, or once an interval was learned. That is the audit's weak spot: it holds only if it is run. A late piece after a restart made one target pass for two.
A late marker in deleted time gave the next 15 minutes of a series to the wrong `__sender__`.

## The numbers

| after | of the 132, still wrong in those kinds |
| --- | --- |
| the audit, and the first rules for holes, together | 35 |
| the age of reports, overtime after a restart, and late lanes | 16 |
| two changes to the oracle, **which excuse and do not mend** | 3 |
| others' work on waits and on failed scrapes | 0 |

I did not measure the audit apart from those first rules. With them, a test of 2,800 pairs that disagree went from 13 wrong to none, unchanged. I had not seen it.

**No new seed was clean at the first try.** In those kinds, outside dated series and imports, the seeds 78, 31337, 424242 and 909090 found 15 worlds of about 40,000, and then 5, 6 and 1 of about 24,000 each. All are mended.

**Needless naming.** In a sample of 150 of each family it was 53 worlds before the audit and 56 after. Two of the new ones were right to name: the `up` was really missing.
The oracle does not count naming where series change. Of about 600 such worlds of my own, with one crash or restart, 146 named a host before and 173 after. In most of the new ones the replicas do disagree.
But **a series that comes back in the very turn in which the owner crashes is named for that seam's overtime.** The oracle demands it where the owner's request was lost, and nothing tells that from a crash.

**Cost.** `BenchmarkAdmit*`, three alternating runs on a busy machine, with the audit but before `firstgaps.go`. The ranges overlap in every row: a failover took 7,240 to 10,000 ns for each sample before, and 6,842 to 8,228 after. None of those has churn, which is what the audit reads for.

## The last few of each seed

Later seeds had one to five wrong worlds each. Most showed where the audit was not run, or trusted a term.

| cause | the rule now |
| --- | --- |
| A rival's word ended a silent collector's series, and the rival then removed the target. Only the `up` stayed named. | The series of its last scrape are named with that, while nobody else has the target (`publish/unheard.go`). |
| The owner failed with no series left, or its scrape stood beside another's failed `up`. | Neither shows a series to be gone. |
| A lane took a failure over at a rival's time, and lost it when its target went on failing under other labels. | Such a break follows the failed scrapes that it lies among. |
| A removal's marker passed for a failure's, and was published a turn late. The term looked uneventful. | A target that has come back within a term is audited. |
| A term grew over a turn that had been passed over, while its interval seemed twice as long. | The audit looks for the owner's hidden values in each long step. |
| A rival's value filled deleted time, and the sample that would have followed it was deleted. | It is named after an interval and a half, and left out if the owner has ended the series. |
| A newcomer's only scrape stood beside a failed one, and its marker came for a time that was clean. | The marker goes after the answers, as it already did within one term. |
| A new owner's only gap hid a hole, so a backlog was passed over. | That turn waits for the owner's next scrape. |

To name a refilled value after one interval was a wrong guess: that named a pair of which one replica had everything.
What these rules cost in time was not measured. `collector:eo,lag=25 replica:rl,phase=7 delete=75 upto=45 counter=1` still leaves a named hole unfilled, and I have not traced it.

## What the oracle now excuses

The tester has agreed to each.

- **A series that is back in a late piece** (7 worlds). No lane awaits a series that it has ended, so its sender gets the very same answer alone.
- **A Pushgateway's series and its `up` have turns of their own** (6 worlds). They are of two producers.
- **A target that is new to every sender.** That is the new family `births`, of which one sender alone failed 174 of 432. Nothing awaits a series of which no sample has come, and the shortest gap so far may be the interval.

## Wrong guesses

- **A millisecond is harmless.** A new owner ends a series just before its first scrape, and I let that pass. But a held seal is at exactly that time, so every answer is for it.
- **What the lane lacks is named anyway.** In a closed tail it is not.
- **Name whatever the owner has in a turn that was passed over.** That named a healthy pair that relabels together. The series must be one more, and no replacement.
- **A lane that has ever lacked a series which it never had shows nothing gone.** That named 8 more of 300 healthy pairs, together with taking 1.25 steps for a missed scrape.
- **Excuse a new host's answer if its sender gives it alone.** Alone it is asked about other times, since its watermark differs. And the pair often knows better.
- **Reopen five minutes before a backlog.** The lanes' claims there have been settled, and made up holes.
