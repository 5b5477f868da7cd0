# Four of 2,000 seeds of the simulation failed on the unsafe side

**How it showed.** 51000903 shows a group whose producers are mostly missing, and 51001049 counts a host complete past its seal. In 51001592 and 51000918, a series was marked stale without cause.

**Found by.** A run of new seeds.

**Cause.** 51000918 was the system's. A dead collector's host was retired, and a pusher then sent a part of a scrape. The splice took the collector's other series for replaced, though its spool still had them.
An independent trace blames the oracle for the rest. It counts `--down-after` from a hidden sample, gives no interval to a pusher that has only replayed, and lacks the marker of a series that lapses after its successor has signed off.

**Fix.** A series on which a collector has only fallen silent is not one that it lacks. The oracle has three changes:

- A producer is down after `--down-after` from the sample that its certificate gives. That comes as much sooner as the time for which it must count. To go by that sample for both failed over 20 of 1,500 seeds, since a stray puts nothing off.
- A pushed copy of a collector's newest scrape makes a series complete until the next turn, as a copy of a later one did.
- A marker may be made for the present once a series' last collector has signed off, and the one before has been silent on it for five minutes.

**Test.** `TestAPartOfAScrapeEndsNoSeriesOfARetiredCollector` and `TestTheOracleAllowsForSecondSenders`.
