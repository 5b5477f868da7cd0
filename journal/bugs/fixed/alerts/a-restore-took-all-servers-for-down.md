# A restore raised `VouchServerDown` for every server

**How it showed.** A backup that was three minutes old was restored. As the rules caught up, the alert was sent for all three servers, which had been running for all but 2 s of that time, and was resolved 5 s later.

**Found by.** A tester of the operator's tools.

**Cause.** The heartbeats since the backup are lost with it, and their lack was taken for an outage of each server.

**Fix.** The ledger notes the time across which a restore or a recovery has broken its log. The silence of a server that was live before it counts from its end, and so does that of a member that has never been heard. One that was already down stays down.

**Test.** `TestTimeThatARestoreHasLostIsNoOutageOfTheServers` in `internal/ruler`.

**Cost.** `vouch_server_up` is 1 in lost time, even for a server that really stopped in it. If that one does not come back, its alert comes a whole `for` after the restore or the recovery.
The ledger's snapshot has an optional field for this in format 5. A backup in format 4 still raises the alert.
