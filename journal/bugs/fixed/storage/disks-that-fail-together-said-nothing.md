# Servers whose disks were all emptied, or rolled back together, gave clean answers

**How it showed.** All founders lose their disks, start, and found a new cluster, which answers for the past with nothing and no warning. Or two volumes are rolled back while the third server is away, or that of a server which is alone. Series that began in the lost time are then gone without a word.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The disks are exactly those of a first start, or of a cluster that was stopped at the moment of the snapshots. The servers must do the same in both cases, and to refuse or to warn would do so at every first start and after every power cut.

**Fix.** Ask somebody who knows. A server gives a *receipt* with its verdicts, which names the cluster, the server, a shard and the time, and the collector shows the newest with each request. If the shard's log has no record at all from around that time, the silence is lost time. If the receipt is from another cluster, given at one of this one's addresses before it was founded, all earlier time is. And if it is from a history that a recovery has left, and later than the time that this has named, the servers that were given up had gone on. The server then puts the span in every shard's log. A host's token could make a receipt up, so [its receipts are signed](../operating/hosts-made-up-receipts.md). With no collector left, and until the first has called, the two cases are still the same to every process that runs.

**Test.** `TestAReceiptShowsThatTheOnlyVolumeWasRolledBack`, `TestAReceiptShowsThatServersWentOnAfterARecoveryWithoutThem` and `TestAReceiptShowsThatAllFoundersHaveLostTheirDisks` in `storage/store`, and `TestAGatewayTellsEmptiedFoundersWhatTheyHaveLost` in `tools/e2e`.

**Cost.** A header of about 85 bytes each way, and a small file that a collector with a `--dir` writes every 5 s. Format 5 has a record for a loss. A cluster that is emptied on purpose under running collectors warns of all the time before that.
