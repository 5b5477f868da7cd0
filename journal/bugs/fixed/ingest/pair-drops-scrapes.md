# Scrapes of one replica got a 2xx, though the cluster had them from neither

**How it showed.** One of a pair sent a backlog with every scrape. If the other had two holes, had failed scrapes or had begun later, up to two thirds were dropped. A hole that both had also kept all shorter ones from being filled.

**Found by.** The outside review of 0.2.

**Cause.** A series remembered only its longest hole, for two hours, and none after a stale marker or before its first sample.

**Fix.** The saved samples decide. A sample from a time that its series has gone past is looked up, and is saved unless there is one for its scrape. While no interval is known, it is held. A replica that loses every other scrape is held to its former interval, and does not pass for a slower one.

**Test.** `TestEveryScrapeOfAPairIsSavedOnceWhateverEachLoses`, `TestEveryHoleIsFilledHoweverLateTheOtherReplicaSends`, `TestAHoleThatBothReplicasHaveDoesNotKeepALaterOneOpen` and `TestABacklogFromWhenScrapesWereRarerIsCountedOnce` in `internal/collector/receive`.

**Cost.** A replica that lags by over a third of an interval costs a read of recent samples for each batch. The rule is part of format 5.
