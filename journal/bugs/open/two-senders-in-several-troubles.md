# Two senders that are both in trouble can be named needlessly, or be slow to take over (open)

**How it shows.** Of 24,654 [enumerated worlds](../../decisions/pairs/turns.md), about 450 name a host though one sender had the time, and about 100 take over later than 10 s after a whole scrape.
A few in 50,000 leave a named hole unfilled, such as `collector:eo,lag=25 replica:rl,phase=7 delete=75 upto=45 counter=1`.

Seed 20270110 has another such hole, `replica:lof,lag=25 replica:rdl,phase=3`.

With real queues, two more kinds show. A series that is replaced while both replicas are tens of seconds late stays named in about one pair of ten, and a replica that begins just then can leave a named millisecond.
And in the seeds 4091, 4213 and 4701 of `TestQueuesThatStall`, a stale marker is published late or never. Its series is named meanwhile.

**Found by.** The enumeration of worlds.

**Cause.** There are several, and most are not traced. Of the needless naming, 200 worlds are of dated series whose lane does not trust its count. Another 189 are of new targets whose senders both falter in the first scrapes: those were 16 before `troubles.go` named every series that begins meanwhile.

**Test.** `TestTheWorldsOfKnownIssues` is expected to fail. It lists each such world that the tests play, with its kinds of failure. So is `TestASeriesThatIsReplacedWhileAPairIsLateIsNotNamedAfterwards`.
