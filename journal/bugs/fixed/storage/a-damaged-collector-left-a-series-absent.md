# A collector whose folder was damaged left an ended series absent

**How it showed.** A series ended during an outage. Its collector came back with a bit flipped in each file. In about half of the runs, a host was still named two minutes later.

**Found by.** A tester, on real processes.

**Cause.** The collector had lost its stream's number, and the marker in its spool. It sent the rest of the spool as a new sender, whose next whole scrape ended the series.
But the spool overlapped the old stream's last scrapes, so the two looked like collectors that run side by side. Between those, only a marker ended a series.

**Fix.** A collector that has had a series, until a whole scrape lacked it, says as much as its marker would have.

**Test.** `TestASeriesEndsThoughItsCollectorsFolderWasDamaged`.
