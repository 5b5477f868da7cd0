# A replica's backlog begins a series before a clean answer that lacked it

**How it showed.** One replica was cut off for a minute, and saw a series begin or resume at 75 s. The other first saw it at 84 s, so an answer for 80 s was clean without it. After the backlog, that answer had it.

**Found by.** A tester, on real processes.

**Cause.** An absent replica does not hold the seal. Its first value is still published if it is over half an interval before the other's first.

**Fix.** None. One was tried: leave a replica's first value unpublished if it is overdue, the other's scrape before it succeeded, and that one's next has begun the series.
No answer then changed on real processes. But the clean answer lacked a saved sample for good, which a punctual pair shows. Generated worlds such as `replica:oeo,lag=45 replica:oeo,phase=7 wide=2` rightly failed, so it was undone.
Nor can the first answer wait or warn. Until its backlog comes, the replica has sent just what a dead one has, and any series may have begun in any of its turns.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). A backlog gets only time in which the whole target was named, so it begins no series before a clean answer.

**Test.** `TestABacklogBeginsNoSeriesBeforeACleanAnswer`.
