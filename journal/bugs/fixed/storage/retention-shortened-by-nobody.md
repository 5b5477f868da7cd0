# A forgotten flag, a restore or a server that had joined earlier shortened the retention

**How it showed.** A cluster with `--retention 400d` deleted all but 15 days when it was resumed by a plain `vouch up`, or restored by the documented command. And when the retention was raised on the founders, the servers that had joined went on deleting by the old one.

**Found by.** The outside review of 0.2.

**Cause.** Each server deleted by its own flag, whether that was given, a default, or a copy from the day it joined.

**Fix.** The stores tell each other their flags and where those are from. The retention is shortened only once every member has been heard and every founder has been given the flag, and is then the longest that any was given. Otherwise a store keeps the longest that it knows of, from its peers, its checkpoints and the ticks in its log. Those have always had the retention, so this holds for older folders and backups too. A server that joined takes `--retention-bytes` from the others as they run, unless it has its own. The archiver, the rules and `vouch import` go by the store's retention too, and a server that is still starting tells an import of none.

**Test.** `TestOnlyAnOperatorShortensTheRetention`, `TestTheRetentionOutlivesItsFlag` and `TestAServerThatJoinedGoesByTheFoundersLimitOnSize` in `storage/store`, and `TestArchivingGoesByTheClustersRetentionAndNotByAForgottenFlag` in `tools/e2e`.

**Cost.** Lowering the retention waits for the last founder's restart, and for a member that is down. Leaving the flag out no longer goes back to 15 days. A backup of version 0.1 does not say its retention, so its samples are kept until the flag is given. Inventories have a new field, which older builds ignore.
