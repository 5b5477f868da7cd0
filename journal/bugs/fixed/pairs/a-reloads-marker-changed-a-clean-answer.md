# A reload's stale markers changed a clean answer, and a failure's were kept back

**How it showed.** A clean count of 1 became a clean 0 in a real pair. And a failure that came in a backlog left its series standing, if the other sender had begun only later.

**Found by.** A review of the design, with disturbed real pairs.

**Cause.** After a reload Prometheus can write markers 2 ms after a scrape, send them an interval later, and go on. The owner's turns were not held to the ledger of clean time.
A failure's marker waited for any rival that had the series, even one that was past that time.

**Fix.** While a rival has the series, no such marker goes into clean time, which can be named instead. A failure's marker waits only for a rival that has yet to reach its time.

**Tried.** Holding all of the owner's early turns to the ledger changed answers in two relabelled worlds. Never keeping a marker back left names after backlogs.

**Test.** The scripts `pairs/busy_senders.txt` and `pairs/failures.txt`.
