# A late standby counted twice in settled time, and filled no failed scrapes there

**Found by.** An independent test of recorded histories.

**How it showed.** A standby that was half an interval behind its leader was cut off. After an upgrade from 0.5, or after 64 holes of the leader, its backlog went between the leader's scrapes, and a clean sum of 100 became a clean 200.
Where the leader's scrapes had failed before the upgrade, none of the standby's was shown.

**Cause.** Such time is given to nobody, and its late samples were published wherever half an interval was free on both sides. No ledger was asked, and after a rejoin the ledgers took all the past for clean.
The leader's `up` of 0 without the series passed for other labels, so the sample was named and not published.

**Fix.** `publish/settled.go`: a late scrape of that time needs a hole among the published samples, and one that the ledger has never had. What it cannot fill stays named. A rejoin begins the ledgers from what is named, and a failed scrape is no other view.
It is behind a gate of format 9, to which a converted cluster now goes straight.

**Cost.** One more read of the target's `up` for each such sample. Nothing on the usual path.
A cluster that 0.6 has converted has the old ledgers, so a backlog from before that conversion fills nothing.

**Wrong guess.** To let only the `up` say whose scrape it is tore a histogram whose buckets a standby had led. The metric's newest scrape counts too.

**Test.** `TestALateStandbyFillsOnlyTheHolesOfSettledTime`.
