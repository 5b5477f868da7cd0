# Signing off hid healthy targets that another collector had

**How it showed.** Two collectors scraped the same 40 targets, and the old one was stopped with `--sign-off`. `sum(x)` was a clean 25 for one interval, and stayed so in the history.

**Found by.** A tester of recent fixes. It came with [the stale markers of a sign-off](../ingest/signing-off-left-no-stale-markers.md), and was never released.

**Cause.** The shard took a target to have moved only if its newest sample was another's. A removal waits until that is so. A collector that is stopping cannot, so its markers were saved for every target that it had scraped last.

**Fix.** Those markers have a note of their own. The shard drops them if the producer has had a second scraper in the last five minutes, or has a collector that is there and has no series yet. The series are then awaited from that sender. Two collectors now count as two scrapers even if their samples have the same times.

**Test.** `TestSigningOffLeavesHealthyTargetsToTheCollectorThatHasThemToo` and `TestSigningOffEndsTargetsThoughAnotherCollectorHasOthersOfTheirProducer`.

**Cost.** It is part of format 5. The shard judges by producer, so series that the other sender does not have after all are named as overdue for five minutes, or [until the producer is retired](a-sign-off-soon-after-a-move.md) if it sends nothing else. If both collectors sign off in the same moment, neither's markers may be saved, and [the series are named](two-sign-offs-left-hosts-counted-twice.md).
