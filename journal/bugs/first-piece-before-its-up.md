# A second sender's first scrape can count twice (open)

**How it showed.** A Prometheus with no replica label joined a collector's target, and its `up` came 2 s after the rest. Its first sample was published beside the collector's. For an untyped counter, a clean `increase` was 1,143,814 for 400.

**Found by.** An independent test of the roster.

**Cause.** Until its `up` comes the sender is no scraper, and its sample is a stray. Only a typed counter waited for the `up`, and it stayed a stray even then.

**Fix.** Any sample that would fake a reset waits for up to 10 s after its time, and one with the time of its lane's first `up` is judged as a scrape. A sample that fakes none is still published at once, and counts twice. To make it wait would hold answers back after every stray push; that was not tried.

**Test.** `TestASecondSendersFirstPieceFakesNoReset`. `TestASecondSendersFirstPieceIsNotCountedTwice` is expected to fail.

**Cost.** A stray push that lowers an untyped counter holds answers back for up to 10 s.
