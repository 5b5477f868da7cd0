# An Alertmanager that had been out of reach got old posts after new ones

**How it showed.** Packets to one of two Alertmanagers were dropped for a minute. When it was back, it was told that an alert had resolved just after hearing that it fired again, and that another fired just after hearing of its end. So it resolved a live alert, and paged for one that was over, until the next resend.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Every server that stands in has its own queue. Each post could hang for 10 s and have waited longer, so several servers delivered old states in any order. The kernel also went on resending posts that had been given up.

**Fix.** After a post has hung and failed, only empty ones are sent until one is answered. What has queued up is then thrown away, and all alerts are sent afresh from the ledger. A connection is reset when it is closed. The server stays mute until a real post has got through.

At first that had five faults. A stand-in's first post could hang for under 10 s and then arrive, so a server now begins to stand in with an empty one. A proxy that answered 504 for a post that hung did not count, so posts 52 s old still arrived. HTTP/2, which is usual over TLS, kept the connection with the post in it. The first post after a blackout was thrown away even if it had not waited, so a server without a majority paged 30 s later. And two configurations of one URL shared a blackout, so the broken one cost the sound one its posts.

**Test.** `TestAnAlertmanagerThatIsBackHearsNothingOutOfDate`, `TestAPostThatIsGivenUpIsNotLeftToTheKernel`, `TestAServerThatBeginsToStandInSendsAnEmptyPostFirst`, `TestAPostThatIsGivenUpTakesItsConnectionAlong` and `TestAPostThatHasNotWaitedIsDeliveredThoughAnotherHasHung` in `internal/ruler`.

**Cost.** Such an Alertmanager hears of alerts up to 6 s later than it could. A proxy may still pass on the one post that it holds. [A little is left](a-stand-ins-last-post-comes-late.md).
