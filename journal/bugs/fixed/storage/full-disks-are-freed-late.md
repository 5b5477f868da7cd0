# Full disks could take minutes to be freed

**How it showed.** All three disks were full, and the servers were restarted with a small `--retention-bytes`. In five runs the cluster took samples again after 38, 92, 98 and 103 s, and once not within 120 s.
`d8b5a065` took 55 s once, and over 120 s once.

**Cause,** from the logs and by reading. A segment is dropped 20 s after its replica has announced that. On a full disk a checkpoint fails, the shard is opened again, and the 20 s begin again.
The test's backups ask for a checkpoint every few seconds. The segments go once the log is stuck too, since nothing then asks for one.

**Fix.** A replica remembers when its horizon first passed each time, and hands that to each DB that it opens. So that the notice does reach the peers, a server's inventory now has its horizon even while the shard is closed.
A shard that has failed also applies the retention as it opens, since it may fail again before its turn to compact.

**Test.** `TestANoticeRunsOutThoughAFullDiskKeepsReopeningTheDB` in `storage/rawstore`.
