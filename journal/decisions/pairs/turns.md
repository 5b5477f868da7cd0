# Each turn of a target goes to one sender

> Current. Which sender's scrape is shown, what that has cost, and what is still wrong.

## The problem

[Each metric had a leader](publishing.md), each sample had a wait of its own, and the seal was a guess at what those waits would publish.
So a backlog could change a clean answer, and even a healthy pair showed two metrics of one target from different replicas. Each repair had added a rule.

| option | why, or why not |
| --- | --- |
| Go on series by series | It fills the most holes. But a clean answer can change, or be neither replica's. |
| **One sender a turn** | Both are ruled out where the rule holds, and readers do not change. It names more when both replicas are in trouble. |
| Choose when reading | It needs the same election, and puts that into summaries, cuts and remote read. |
| Drop the standby, as Mimir does | It loses acknowledged samples. |

`publish/doc.go` has the rule. Where samples are stored, and where two lanes may meet in a counter, stay [as they were](publishing.md).
Collectors did not change: the shard holds its seal before a turn that a collector has left out, or names it.

## What it has bought

[The enumerated worlds](../testing/worlds.md#one-sender-a-turn) have 235 wrong answers of 23,434, where they had 1,763. But the old rule passes 203 of those 235. Calm, rolling restarts, crashes and failed scrapes are right, and name nobody.

`BenchmarkAdmit*` on an idle machine, in ns for each sample. These are medians of three runs, from before the last repairs.

| | before | after |
| --- | --- | --- |
| one sender, whole scrapes | 74 | 64 |
| a pair | 285 | 119 |
| one sender, in 50 pieces | 146 | 169 |
| a pair, in 50 pieces | 333 | 202 |
| the minute after a failover | 3,482 | 4,324 |
| the minute after both have stalled | 8,053 | 8,034 |

One sender's ranges overlap in both rows. A pair's series costs 3.7 times a single sender's, or 2.4 in pieces, where the aim was 2.5. A failover is a quarter dearer.

## What it has not

- **It is not smaller.** The aim was 1,500 lines for 3,600. About 4,300 came and as many went, and `publish` has grown from 3,750 to 4,700. The rule itself is short. Endings, dated series, series without an `up`, imports and the finding of targets are not. [The old rule](../operating/frozen-rules.md) stays besides, until format 7 goes.
- **[Some worlds are wrong](../../bugs/open/two-senders-in-several-troubles.md) that the old rule had right.** Both senders are in trouble in nearly all of them.
- **A series ends when the owner ends it,** and not when both have. It is named from the rival's second scrape.
- A scrape that both have torn stays named, and an `up` of 0 that was shown stays.
- A lowered interval leaves one seam as wide as a step of the old one, and a raised one can gain two scrapes.
- A sender that thaws scrapes out of turn, and no lane awaits the pieces of the early scrape that follows. An answer is then torn for about a second, as it is with that sender alone.

`publish` has two random tests of pairs with three queues each. Their default seeds pass. Of 1,500 with `-fault-seeds`, 3 were wrong though neither replica is alone, all by such an early scrape. In 201 more, one replica is wrong alone too, which that test does not judge.
Of 200 with `-drain-seeds`, one counted a replaced series twice. In 18, an interval stayed named though a replica had it.

## Why it is not in 0.6

Real processes showed these, and none is traced or has a test:

- **Hidden scrapes,** in 4 of 9 recorded runs. One was a plain failover, to a standby that had just restarted. In another, a backlog filled only the first half of a hole.
- **A healthy pair that scrapes a Pushgateway is named** after its owner is stopped. Three of the standby's `up`s stay hidden, and a quarter of later answers about `up` name the host. That was 2 of 3 runs, and the old rule never did so.
- A series that had ended came back while one replica failed and the other was cut off. A clean answer then changed.
- An alert on a replaced series pages falsely if both replicas are away across the replacement. The last change to `settleDoubted` is meant for that, and has not run on real processes.

No run tore an answer after the last repairs, and a killed server's upgrade gave the same past.

## Wrong guesses

- **Taking a torn scrape back** would let a rival's backlog replace it. But each is a deletion, which ends cuts and repairs summaries. It was not built.
- **A step of up to an interval and a half lacks nothing** was at first applied over failures and removals too, which hid them. So was the step after a target's first scrape, by a guessed interval, which hid a minute.
- **Two `up`s of one job and member are two targets** split a target whenever a replica was relabelled. They must now be scraped side by side.
- **A lane's word that a series is dated** rests on one sample. After a thaw it took a plain series out of its turns, and hid a scrape. The splice now looks for the `up`.
- **Nothing waits for a standby** was wrong for one that had owned the target, and still had a queue behind. Real Prometheus servers showed that, and no enumerated world did.
- **An ending that a lane has from the other's marker needs no marker of its own** left a replaced series beside its successor.
- **Naming whatever only a rival has** named each target that a pair removed, for the time between its replicas' turns.
