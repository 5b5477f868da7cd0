# Archiving a backlog wrote its file again for each block

**How it showed.** One constant series, recorded every second with `vouch_retention`, wrote 600 MB of archives in a minute.

**Found by.** An independent test of teams, on real processes.

**Cause.** Each block of 256 steps replaced the term's last file, of up to 512 KiB. A replaced file stays until its deadline for being listed has passed, which is five minutes. Fifteen days are 5,000 blocks.

**Fix.** One rewrite takes as many due blocks as the file already has, so the file doubles. It stops after 2.5 s, before another server would take over.
We did not delete replaced files sooner: a server cannot tell one from a file that is yet to be listed.

**Test.** `TestABacklogIsArchivedWithFewRewrites` in `internal/ruler`.

**Cost.** A rule with a backlog holds up the archiving of the next for up to 2.5 s at a time.
