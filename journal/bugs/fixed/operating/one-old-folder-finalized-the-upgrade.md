# One server's old folder finalized an upgrade that nobody had ordered

**How it showed.** A cluster had rolled from 0.6, and was not finalized. One server came back on a snapshot from 0.5, or lost its disk with `--restore` of such a backup among its flags. Within seconds all were in format 9, and 0.6 refused every folder. No release had this.

**Found by.** An independent test of upgrades.

**Cause.** A server with data from before 0.6 consented as it started, and the others take any consent for the operator's order.

**Fix.** Such a server only says that it skips a release, and saves that. It takes a majority of those to stand for the order. A server stops saying so once it hears that there can be no such majority, or hears 0.6, so old folders that come one after another do not add up.

**Test.** `TestNoServerWritesAFormatBeforeAllHaveConsented` now has old folders, and `TestAClusterThatSkipsAReleaseNeedsNoOrder` the other side. Both are in `server`.

**Cost.** A field in probes and in `server.json`, which 0.6 ignores. If half of the folders are empty at an upgrade from 0.5, it has to be finalized by hand. A majority that goes back to 0.5's data at once still counts as a conversion.
