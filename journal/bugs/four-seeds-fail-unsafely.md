# Three of 2,000 seeds of the simulation fail, where its oracle seems wrong (open)

**How it showed.** 51000903 shows a group whose producers are mostly missing, and 51001049 counts a host complete past its seal. In 51001592 and 51000918, a series was marked stale without cause.

**Found by.** A run of new seeds.

**Cause.** 51000918 was the system's. A dead collector's host was retired, and a pusher then sent a part of a scrape. The splice took the collector's other series for replaced, though its spool still had them.
An independent trace blames the oracle for the rest. It counts `--down-after` from a hidden sample, gives no interval to a pusher that has only replayed, and lacks the marker of a series that lapses after its successor has signed off.

**Fix.** A series on which a collector has only fallen silent is not one that it lacks. The oracle is unchanged.

**Test.** `TestAPartOfAScrapeEndsNoSeriesOfARetiredCollector`. `TestTheOracleAllowsForSecondSenders` is expected to fail.
