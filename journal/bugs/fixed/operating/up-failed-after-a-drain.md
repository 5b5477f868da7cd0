# `vouch up` could not resume a cluster from which a server had been drained

**How it showed.** It stopped everything, saying that the server had ended while the cluster was starting.

**Found by.** The outside review of 0.2.

**Cause.** It took any exit for a failure.

**Fix.** A server that ends because it was removed is left out of `cluster.json` and of the other processes' `--servers`.

**Test.** `TestUpResumesWithoutAServerThatWasDrained`.
