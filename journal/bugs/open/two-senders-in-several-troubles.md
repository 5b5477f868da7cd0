# Two senders that are both in trouble can be named needlessly, or be slow to take over (open)

**How it shows.** Of 24,654 [enumerated worlds](../../decisions/pairs/turns.md), about 450 name a host though one sender had the time, and about 100 take over later than 10 s after a whole scrape.
A few in 50,000 leave a named hole unfilled, such as `collector:eo,lag=25 replica:rl,phase=7 delete=75 upto=45 counter=1`.

No world is known to get a wrong answer, and the last two new seeds had none. The three before them had one or two each, so a further seed may well find another.

**Found by.** The enumeration of worlds.

**Cause.** There are several, and most are not traced. Of the needless naming, 200 worlds are of dated series whose lane does not trust its count. Another 189 are of new targets whose senders both falter in the first scrapes: those were 16 before `troubles.go` named every series that begins meanwhile.

**Test.** `TestTheWorldsOfKnownIssues` is expected to fail. It lists each such world that the tests play, with its kinds of failure.
