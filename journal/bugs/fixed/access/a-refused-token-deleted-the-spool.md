# A spool was deleted while its token was refused

**How it showed.** A host's token covered only some of its targets. After a restart with a backlog, the spool of the others was gone.

**Found by.** The outside review of 0.2.

**Cause.** In a request that also has permitted batches, a forbidden one is called invalid. A probe with that verdict counted as welcome, and an invalid backlog is deleted.

**Fix.** Such a probe has failed. A backlog is given up only if it is called invalid twice, with a probe that got through in between.

**Test.** `TestASpoolIsKeptWhileItsTokenIsRefused`.

**Cost.** A collector on a copy of another host's folder keeps that host's backlog too, and is not ready while its token is refused for it. It looks just like one that was given the wrong token. Empty the folder of an image.
