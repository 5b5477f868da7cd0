# The upgrade never ended if each replica had some damage

**How it showed.** Each of three servers had one flipped bit, at different places. After the upgrade, queries for that time were refused for good, and backups failed.

**Found by.** The author of the conversion, by reading. An independent test of upgrades showed it on real servers.

**Cause.** A damaged replica cannot be copied, and replicas that waited for the conversion lent nothing to its repair.

**Fix.** Those that wait follow the log in private, lend from that, and discard it. A replica can also borrow while it converts.

**Not chosen.** Lending from the old checkpoint alone brings back deleted samples, and lacks later ones without saying so. Copying with the spans noted as lost gives up what two replicas still have.

**Test.** `TestAConversionLeavesAllThatAnyReplicaHad` in `storage/store`.

**Cost.** A lender replays the log since its checkpoint.
