# What a backlog may fill: a ledger of clean times

> Current. Why each target records which times a clean answer has covered, what that costs, and which holes stay.

## The problem

Under [one sender a turn](turns.md), no rival may get a time of which an answer was clean. The code inferred that from what the lanes say now.
Of about 21,900 worlds of the seed 5902, without dated series and imports, 30 changed a clean answer, 12 ended a cut, 10 showed no one sender's scrape, and 92 left a hole that a backlog fitted.

## The decision

Each target has two ledgers, for its own series and for its ups (`publish/ledger.go`). A time enters one when the seal covers it while a series that is shown is not named, or none is.
`isFree` asks only those. A value that fills a hole is ended where the hole ends, and a turn that waits keeps its hole named.

| option | result |
| --- | --- |
| Infer from the lanes | They say what is missing now. A series that had ended by another's word, or a gap that showed later, had been clean. |
| Record the times at which *some* series is named | None changed on the seed that it was built on, and 8 on the next. It also began empty, and did not fall with the seal. |
| **Record what answers could say** | Its first draft changed 18 on the seed 772, most by a marker a millisecond early. Then none changed in 24,000 worlds of the seed 774, or in the smaller samples of 773 and 775, each at the first try. |

## The causes

| cause | remedy |
| --- | --- |
| A silent lane's series ended by the other's relabelling. Its steps were named, but later windows were clean. | That is a gap if the target goes on. |
| A deletion let every series of the target past the turns. | Only the deleted ones. |
| A filled value lingered into clean answers that had lacked it. | A marker at the hole's end. |
| A first piece was taken for a failed scrape, and a made-up marker then stood in the next piece's place. | The turn waits for its pieces, and the marker goes into the named time before it. |
| A lane with no series left lacks nothing when it fails, so there was no hole. | Its ups show one. |
| Replicas evaluate a rule in the same millisecond, and one's marker blocked the other's value. | The marker goes a millisecond earlier, which is named. |
| A restore had named the backlog's time, so its scrape counted as failed. | A scrape that has a value has not. |
| A cut forgot the failed scrapes that it left out, and a late turn then doubled their up. | Each turn before the last term looks for a published up. |

## The oracle

`unfilled` now excuses three things, each with a second reader: a step of up to an interval and a half, a scrape that came before any sender had shown its interval,
and a scrape whose time was clean before it came. For the last, a world that fails is played again, with questions at every request.
That lets the product excuse itself by sealing early, so the number matters: **53 worlds of the seed 5902, in all families, pass only by it.** They were not mended.
`mixed` accepts the own answer of a sender that later dies for good.

## The price

- A new sender's first scrape is left out if the seal has passed its time. If the old sender stops at that very turn, the step is named for a few seconds. The rule before showed it, and changed an answer.
- A sender with only two scrapes has seemed slow, so a backlog does not fill the time between them.
- A marker that goes just before a scrape leaves one millisecond without a value if a backlog later fills the time before.
- The ledger is for a whole target. A series that had ended, and was clean and empty while the rest were named, can come back by a backlog.
- What the ledgers cost in time was not measured.

## What is left

Each new seed still had one or two unfilled holes, mostly where a target is new or is taken for two. About 90 worlds of a seed have a slow takeover, as before.
In those that were read, a relabelled scrape waits for its old series, or two senders that have each missed a turn are taken to have raised their interval.

## Wrong guesses

- **A marker a millisecond early does no harm.** The seal is held just there, so answers are about that very millisecond.
- **Each series comes in order, so a turn need not wait for one that has gone past it.** A newcomer's dated samples then passed for turns, in a healthy pair, and a shuffled backlog ended cuts again.
- **Refuse whatever is in doubt.** To count every ended series as clean left 126 holes for 92. Naming those times was right.
- **A lacking series does not keep a target from being delayed.** The hold then went to the late seal, and a clean answer lacked a scrape.
