# Two senders that are in several troubles at once can still give a wrong answer (open)

**How it showed.** Once each turn went to one sender, 235 of 23,434 [enumerated worlds](../../decisions/testing/worlds.md#one-sender-a-turn) still had a wrong answer, where 1,763 had before. The rule before passes 203 of those 235. None is a calm pair, a rolling restart, a crash or one replica's failed scrape.

**Found by.** The enumeration of worlds.

**Cause.** There are several, and most are not traced. In nearly every world, both senders are in trouble within two or three intervals.

| what else happens | what goes wrong |
| --- | --- |
| The senders relabel or remove the target at different times, and one is late or failing. | For under an interval, a clean answer lacks a series, has an old value, or changes when the backlog comes. |
| The target dates its series. | A clean answer has the measurement before the newest, or gains that later. The host is named though one replica has everything. |
| A deletion or an import covers the time of a change of hands. | A backlog changes a clean answer, or an `up` is there under both its old and its new labels. |
| One sender is over 15 minutes late, and the other has ended the series or removed the target. | A clean answer lacks what only the late one has. |
| One sender takes over with a scrape that lacks a series. | The old value stands until that scrape, or the series is named an interval late. |
| A collector or a third sender is involved. | A backlog leaves a named turn unfilled, or a takeover waits for over 10 s. |

**Fix.** None yet.

**Test.** `TestTheWorldsOfKnownIssues` is expected to fail. It lists each such world that the tests play, with its kinds of failure.
