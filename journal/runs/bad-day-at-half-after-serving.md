# The bad day at half the fleet, after the work on serving

> `7ea33814` and `5a1a45dd` in turn: the rush no longer fails a dashboard, and the backlog still does for up to 20 s.

The machine and the command were [those of before](bad-day-at-half-before-serving.md), with `--check 200`. Both builds had the newer one's judge. No run was dropped or repeated.
`5a1a45dd` lacks the bucket, and the last repairs of pairs. The columns are in the order in which they ran.

| | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| the host's wait, s | 46 | 12 | 8 | 18 | 12 | 33 |
| dashboards that failed, of 42,233, also rightly as incomplete | 17,433 | 11,168 | 14,743 | 11,065 | 13,173 | 10,964 |
| failed without excuse in the worst 10 s of the rush | 1,198 | 0 | 1,203 | 0 | 1,138 | 0 |
| the same, from 140 to 160 s | 1,538 | 1,005 | 1,376 | 959 | 1,216 | 1,017 |
| the same, afterwards | 729 | 0 | 703 | 0 | 255 | 0 |
| p99 of those open all along, in the worst 10 s before 140 s, ms | fails | 181 | fails | 225 | 2,050 | 127 |
| their worst minute, ms | fails | fails | fails | 1,500 | fails | fails |
| panels refused as overloaded | 102,485 | 20,072 | 84,475 | 18,430 | 59,747 | 18,589 |
| as incomplete | 8,387 | 11,296 | 9,458 | 11,291 | 9,782 | 11,197 |
| pages, p99 in s | 33 | 7.3 | 32 | 7.0 | 25 | 6.7 |
| recovered after, s | 56 | 19 | 41 | 19 | 21 | 17 |
| the slower declaration, s | 113 | 8.1 | 45 | 7.2 | 20 | 8.2 |
| cores of the servers and the gateway | 20.0 | 15.2 | 19.0 | 14.6 | 17.5 | 14.6 |
| the same, in the first 20 s | 8.9 | 7.9 | 8.2 | 7.7 | 7.4 | 6.6 |
| GiB at the peak | 24.5 | 34.3 | 26.1 | 35.9 | 26.7 | 36.6 |

No checked answer was wrong, and no sample or page was lost or doubled.

The new build takes 37% more memory at its peak, for [rarer collections](../decisions/storage/rarer-collections.md) and held views. Their shares are not known.
It refuses a fifth more panels as incomplete. Probably that is hosts that are catching up, and panels that used to be refused as overloaded first. Some ad hoc queries got a 422 in each of its runs, and in one of the old build's; those were not looked into.
