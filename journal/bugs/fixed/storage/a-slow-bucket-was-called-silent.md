# On a slow link no large day moved, and a hung folder kept a server from stopping

**How it showed.** At a steady 1.1 MiB a second, every upload of 95 MiB was given up as silent, and at 2.5 so was every check of 47 MiB. With a folder that hung, a server was still there minutes after SIGTERM.

**Found by.** An independent test of what Vouch assumes of S3 and NFS.

**Cause.** The upload's watchdog saw only the SDK's buffers, and each download was allowed a rate as if it had the link to itself. A folder's calls heed no context, and the store waited for them.

**Fix.** Both watchdogs go by the bytes on the wire. Uploads, lists and sweeps return when their context ends, and at most 16 are left behind. A sweep that wakes up late deletes nothing.

**Test.** `TestABucketThatKeepsSendingIsNotSilent` and `TestNoChoreWaitsForAFolderThatHangs` in `storage/history`, and `TestAnUploadTellsOfTheBytesThatGo` in `storage/backup/place`.

**Cost.** A bucket that trickles now holds a query until that query's own timeout. An upload is copied once more.
