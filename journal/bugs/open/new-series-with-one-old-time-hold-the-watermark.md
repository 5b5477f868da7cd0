# A stream of new series with one old timestamp holds the watermark for a minute (open)

**How it showed.** A punctual host also sent one new series a second, all with the same time. Answers about other series were up to 59 s behind, where 20 s beyond its interval and delay is promised. None was wrong or `stale`.
Early in a 30-minute run of a real pair of Prometheus 2.42 and 3.16, the watermark lagged by up to 55 s, which was not traced.

**Found by.** An independent test of pairs.

**Cause.** Probably the lane waits for each new series' second sample. The deadline on holds bounds only those between senders, and never a lane's own seal. It also allows a target with dated series 30 s more than the 20 s that are promised.

**Fix.** None has been tried.

**Test.** `TestNewSeriesWithOneOldTimeHoldNoAnswerBack` in `internal/roster` is expected to fail.
