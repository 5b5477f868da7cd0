# Checking that answers are one sender's view

> Replaced by [turns](turns.md). Checking what answers show against each sender's view, in place of more rules for publishing.

## The problem

[The enumeration](../testing/worlds.md) found a clean wrong answer in 456 of the 12,960 worlds of a pair, and in 94 of 4,200 from all families. In nearly all, one sender had relabelled or removed the target, or ended a series, and another had not.

[The splice](publishing.md) must decide before it has heard from everybody, and can take no sample back. Its rule of one view had grown a case for each such world, and a missing case was a clean answer.
The backstop in `unshown.go` looked only for holes, let any under an interval pass, and guessed from the lanes whether a marker had been published.

## Options

| option | why not, or why |
| --- | --- |
| Let every waiting ending hold the seal | Estimated to cure two thirds, and not built. In the worlds that were read, the seal had often passed already, or the history stayed wrong. |
| Rewrite the splice's rule | However simple, it would still decide early, and nothing would catch it out. |
| Read the samples back after each round | Exact, but a round follows every piece, and what it had named would have to be taken back. |
| **Keep the recent published markers, and compare in the verdict** | It reads no samples, and is derived again at each change, so nothing needs repair. |

`oneview.go` demands two things of each metric and target, at each time. Some one lane has all that is shown. And a lane's series is out of answers only while another has just taken its place, or while that lane is merely the first to have seen it.
Any other time is a gap. The splice's rule is as intricate as it was, but it now decides how much is named, and no longer whether a clean answer is right.

## What each change gained

The samples differ from row to row, and each row includes those above it.

| change | wrong worlds |
| --- | --- |
| The comparison, in which any shown series that the lane lacks stands in for a hidden one | pair: 456 to 2. All families: 94 to 12 of 4,200 |
| A series stands in only for its first interval. While the lanes' `up`s differ, there must be as many as are hidden | of 1,000 each: `neighbours` 17 to 0, `pieces` 19 to 2, `lapses` 2 to 0 |
| A marker that only confirms an ending no longer erases the lane's last interval | pair: 2 to 0 |
| An import owes a series for as long as the rest of its history goes on | the 4 traced worlds of `imports` |
| A relabelled `up` keeps its interval, and a target that may have been replaced is named | of 1,500 each: `turns` 11 to 0, doubles in `imports` 25 to 0 |
| A head start ends at the metric's next published marker | relabelling behind a Pushgateway: 3 to 0 of 576, from 32 at the outset |
| A lane that is catching up yields no series; a short hole counts even where the lane had missed a sample | 8 of the 9 in a fresh 31,500 |
| A gap before the proof of an end counts; a marker at the same time ends a head start; a marker replaces an inherited break; a late value that waits to fill a hole is named | the last few, of about 1 in 10,000 |

## Wrong guesses

- "The answer must equal the lane's previous or next scrape" is neat, and would name every healthy pair whose series keep changing. Only the `up`s tell such churn from a relabelling.
- A lane that has lost a sample does not lack the series, or two replicas that lose different pieces would be named. It does only if it began another series just then.
- Two scrapers that share no series cannot simply be compared, since they may be two sites. They are if one's labels are the other's and more. Only the later lane's series are named, so a selector can pick the first's.
- Comparing every series took a piece of a churning producer of 16,000 from under 16,000 statements to 30,000. One series now stands for all that every lane has had all along.
  At first it stood for any that began together, which spoiled the count after a relabelling.
- Some worlds were the oracle's fault: a late sender has sent what a dead one has, and history that stops is no sender that is down.

## One sender that relabels

A Prometheus marks the old series up to two intervals after it has begun the new. The seal waits for that only at intervals up to 30 s, so at a minute both were counted in clean answers.
`lane/relabel.go` now names a target from the first scrape of another with its job, until it is scraped again or overdue. That does not count against coverage, since a second target of the same job and instance looks the same.

That left the seconds in which new series had come and their `up` had not. `lane/forerunner.go` takes a series for the same sign if it begins between a target's turns, and the target's series of that metric have its scrapes' timestamps.
Without the second condition every new container of a kubelet would name its host, so a metric that its target dates has [rules of its own](../../limits/relabelled-dated-series-before-their-up.md). `TestNewLabelsThatComeBeforeTheirUpAreNotCountedTwice` failed in 6 of 13 cases.

## What is left

- The comparison is sure of [the last two hours](../../bugs/fixed/pairs/an-old-backlog-was-not-compared.md). Older backfill has only the splice's own naming and `unshown.go`.
- Two scrapers that never shared a series, and give one label different values, are two targets.
- If the first scrape under new labels failed, both `up`s were shown until the old one's marker. That has [been fixed](../../bugs/fixed/completeness/a-relabelled-target-that-fails-had-two-ups.md).
- [A healthy pair is sometimes named](../../bugs/fixed/pairs/a-healthy-pair-is-named.md), as it was before.
