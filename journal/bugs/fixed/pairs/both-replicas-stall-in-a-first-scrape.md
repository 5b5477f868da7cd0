# A clean answer lacked a sample after both replicas had stalled

**How it showed.** Six of 750 pairs of `TestQueuesThatStall` failed. In seed 165 a clean answer lacked the standby's second sample. In the other five a sample came late or never, and its time was named.

**Found by.** That test, with `-queue-seeds 1500`.

| seed | cause | fix |
| --- | --- | --- |
| 165 | Both replicas stalled before their first `up`, so the target was divided by metric, and each part took over the whole's clean times. A part's tail was then closed as far as answers had come, which was beyond its owner's next turn. A closed tail mutes the owner's absence, as the seal is meant to wait there. | The absence counts where a tail has overrun that turn (`overrunOf`). |
| 619, 741, 979 | A replica's very first sample of a series was a stale marker. It was taken for one that follows an only value, and moved behind the answers. | That rule needs a value before the marker. |
| 845 | A piece was passed over in one target, which was then divided. The part joined a target in which that lane had the turn, and nothing offered the piece again. | A stranger's scrapes are late pieces where their lane has the turn. |
| 1351 | Two torn scrapes of one turn waited for each other three times over, beyond the seal's hold. | That wait ends with the hold. |

Of 750 further pairs, one failed, as it does at `46ae9285`. In seed 1741 a former owner's first piece of a series came 40 s late, and was published in its term. Adding the host up was put off, and a standby's first samples were not named meanwhile.
So for up to two seconds a clean answer had a value that had ended. Such a sample now counts if it is of a turn that its lane has had.
Of 500 more, four failed, all as at `46ae9285`. Seed 4527 had the same cause: a standby brought a new series while the whole target was named, and only that series was not. That counts now too. [The other three](../../open/two-senders-in-several-troubles.md) are named.

**Wrong guesses.** To end the last wait 20 s after the *earlier* of the two scrapes named ten plain worlds at 60 s, and to end it for a backlog left a hole unfilled.

**Test.** `TestQueuesThatStall` always plays those seeds.
