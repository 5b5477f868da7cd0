# Steps stayed withheld for minutes of a backlog that had filled them

**How it showed.** A region sent two minutes of backlog. All of a depot's samples for the first 110 s had been acknowledged, and its panels still withheld every step of those.

**Found by.** The judge's `bad-day.yaml`, as "withheld without cause", in the first run in which queries were answered during the drain and not refused.

**Cause.** The roster added a draining producer's pieces up only every 20 to 40 s of the log's time. At four times the live rate, that is most of the backlog.

**Fix.** It also does so whenever the producer's newest sample has moved on by 30 to 45 s, and every 5 s while one queue is far behind the others.

**Test.** `TestABacklogInPiecesLeavesFewCatalogsAndThenNoAbsence` in `internal/roster`. It had demanded at most 4 catalogs for 500 s of backlog, which only the bug could meet. It now allows 13, and demands that nothing is named a minute behind the slowest queue.
