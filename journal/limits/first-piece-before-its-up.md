# A second sender's first scrape can count twice (a limit)

**How it showed.** A Prometheus with no replica label joined a collector's target, and its `up` came 2 s after the rest. Its first sample was published beside the collector's. For an untyped counter, a clean `increase` was 1,143,814 for 400.

**Found by.** An independent test of the roster.

**Cause.** Until its `up` comes the sender is no scraper, and its sample is a stray. Only a typed counter waited for the `up`, and it stayed a stray even then.

**Fix.** Any sample that would fake a reset waits for up to 10 s after its time, and so does a sender's first sample of a scraped series. One with the time of its lane's first `up` is judged as a scrape. If the `up` takes longer, the doubled scrape is named as a conflict when it comes.

At intervals under 10 s the second sample could come before the first `up` too, and did not wait. A real Prometheus with four queues had one doubled scrape among 360 targets at 5 s, which led to this. All samples of the first 10 s now wait, and are judged as scrapes.

**Test.** `TestASecondSendersFirstPieceFakesNoReset` and `TestASecondSendersFirstPieceIsNotCountedTwice`. `TestASecondSenderWhoseUpIsFarBehindAddsOnlyTheScrapesBeforeThat` has the limit: until its `up` comes, such a piece is the same as a stray push, which must be shown.
`TestAFirstPieceIsShownLikeAStrayPushUntilItsUpComes` has those twins, and the scraper's time is named once its `up` has come. No wait is long enough for every queue, and each second of it delays all answers after any stray push.
`TestTwoScrapesThatComeBeforeTheirSendersFirstUpAreNotCountedTwice` has the short intervals.

**Cost.** The first stray push into a scraped series holds answers back for up to 10 s. So does any within 10 s of that, and one that lowers an untyped counter.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. Each acknowledged sample is there once, as in a Prometheus that both push to. Its twin holds with a stray push. It is named when the up comes.
