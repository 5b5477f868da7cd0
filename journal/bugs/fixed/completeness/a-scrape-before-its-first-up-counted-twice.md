# A second scraper's samples counted twice if they came before its first up

**How it showed.** A Prometheus with no replica label joined a collector's target, and its `up` came after the rest. A clean answer had its first scrape beside the collector's.

**Found by.** Independent tests on real processes.

**Cause.** Until its `up` comes, a sender's samples are published like a backfill's, and nothing looked at them again.

**Fix.** The first `up` names a `conflict` at each of them that stands beside another scraper's value. Holding all such samples back would hide a real backfill after its acknowledgement.

**Test.** `TestAScrapeThatCameBeforeItsSendersFirstUpIsNotCountedTwiceInSilence`.

**Cost.** Windows over that scrape warn.
