# Of two episodes of one alert in one catch-up, only the last is sent (open)

**How it showed.** While rules stood still, an alert fired, resolved and fired again. Both episodes are in `ALERTS`. Alertmanager heard only of the second, so the host paged once, and with the later start.

**Cause.** Alertmanager keeps one alert for a set of labels, and orders its updates by when they arrive. So a batch has only the last word on each, and [what is over is replayed](alert-within-a-catch-up.md) only for that one.

**Fix.** None, and none was tried. The episodes would have to be replayed one after the other, which would hold back the one that may still be firing.

**Test.** `TestBothEpisodesOfAnAlertInOneCatchUpAreSent` in `internal/ruler`, which is expected to fail.
