# Two collectors that federated counted twice, or had every sum refused

**How it showed.** Each kept to another server of a pair, and a sum of 72 was a clean 144. With `up` among the federated series, every host was a `gap` as soon as a second collector had sent it, also after a move or the loss of a folder. 0.6 has both.

**Found by.** An independent test of clients, on real processes.

**Cause.** The shard published every sender's samples of a dated series without an `up`, as if all read the same ones. And it took a federated `up` for one that tells turns, though a dated sample is no turn. So nobody ever had the target.

**Fix.** In format 9 a dated `up` tells no turns. Series without turns are shown from the sender that was published last, and another's value only in a step that has none (`publish/turnless.go`).
The step is the longer of the sender's interval and its samples' own gap. An `up` of 0 waits for another sender's 1, and gives way to it. Without the wait, a sender whose zeros came sooner kept them all, which the test showed now and then. A value that could fake a reset waits for the other's next, and is named if that does not come.
The series leave the target that format 8 gave them with their next sample.

**Options.** A lane for each federated server would need another encoding, and collectors write format 8. Taking a federated `up` for turns was not tried: its lane goes by the collector's scrapes, whose interval may be another.

**Cost.** Each sample of the standby costs two reads. The shown sender's costs none. A failover can skip one sample.
A host that was once federated with its `up` is judged series by series for as long as it has those series, even once collectors scrape it themselves.

**Test.** `TestTwoCollectorsThatFederateShowEachTurnOnce` in `internal/collector/scraper`.
