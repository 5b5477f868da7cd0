# The viewers of a new panel each read raw samples, one after another

**How it showed.** In one bad day at full size, all 300 viewers of one undeclared dashboard failed for 25 s after it opened. On the server of its fleet-wide panel, 79 queries waited to read raw samples and 600 waited behind them.

**Found by.** A run of `bad-day.yaml` at full size.

**Cause.** A panel that is asked again after 2 s is answered from held views. Each viewer judged that by when it had come, and not by when its turn came. So all who came in the first 2 s went to raw samples, however long they had waited, and each kept the panel's lock meanwhile.
The first read took 2.9 s in that run, and the last ended after 19.

**Fix.** A viewer judges it at its turn. That costs one more reading of the clock for a query that the plan lacks.

**Test.** `TestViewersWhoHaveWaitedBehindARawReadGoToHeldViews`.
