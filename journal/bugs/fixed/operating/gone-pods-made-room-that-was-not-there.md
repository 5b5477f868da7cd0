# Pods that left a full server made room that was not there

**How it showed.** With 10,000 new pods a second and `--memory 512MiB`, a server peaked at 581 to 589 MiB, where 563 are allowed. `161b76cd` reached 475. The heap went on growing for 100 s after the server was full.

**Found by.** An independent run of the earlier reproductions.

**Cause.** Three things were seen.
The backstop went by the heap together with what is [set aside for leaving](a-flood-of-pods-passes-memory.md). That lapses as pods go, so the heap could grow by another 64 MB before the backstop was passed. New pods were taken meanwhile.
A producer has also grown, by 512 bytes for the index of label pairs and by its recent seals, while its count had not.
And the heap rises by about 30 MB a minute after the flood, which it did not in `161b76cd`. That was not traced, nor why the backstop's flaw did not show in that build.

**Fix.** The backstop goes by the heap alone. The reserve counts 10 KiB for a producer, and 3 KiB are set aside for its leaving.

| Tried | Peak, MiB |
| --- | --- |
| no allowance for a backlog, which was the first guess | 596 |
| 11 KiB and 4 KiB alone | 537, and still rising |
| the backstop alone | 559, 565, 568 |
| the backstop, with 10 KiB and 3 KiB | 503, 515, 537 |

**Cost.** A server of 512 MiB begins to refuse after 28,000 to 30,000 such pods, not 30,000 to 32,000. Each active producer counts 1 KiB more against the limits, which is 40 MB for 40,000.

**Test.** `TestProducersThatGoLeaveTheHeapNoRoomToGrow` in `internal/server/capacity`. Only a script of real processes shows the peak, and so checks the two sizes.
