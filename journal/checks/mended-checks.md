# Checks that failed without a bug, missed one, or could hide one

> Checks that failed without a bug, missed a seeded one, or could hide one.

[The twelfth check](promise-check-12.md) and [the tenth reading](changed-checks-10.md) had left these. No existing scenario, seed or limit was changed.

| check | what was wrong | now |
| --- | --- | --- |
| the simulation | A seed ended at its first answer that named, withheld or waited too much. Neither that answer's values nor any later one were checked. | It goes on, and fails with the caution only if nothing worse follows. Ten seeds that are known to be too cautious hid nothing. The fleets go on likewise. A wrong count of required producers still ends a seed. |
| `ack-before-apply` | In `kill-all`, a push has only milliseconds in which to be acknowledged and on no other disk. | `kill-uncommitted` cuts the log 3 s before the kill. `saved` broke 27 and 30 times in two runs. |
| `mirror-never-turns` | `many-pause` freezes a server for 15 s, and a mirror may be silent for 10 s after its lease. It caught the bug again, so the miss was not traced. | `many-feeds` freezes each holder of the only shard for 30 s. |
| the bulk fleet's oracle | It let shards' cuts lie only 2 s apart, though a query may wait longer. | **Looser:** it takes any beginning of each shard's late samples in flight, like the other fleet's. Acknowledged ones are demanded as before. The search stops where the answer is not between the totals with none and with all of the rest. |
| the layered rules' fuzzing | 7 of 16 new seeds were refused as overloaded. The rig's stand-in for the writers never brought new steps, so a query waited for them in vain. | It brings them while a query waits, and the seven pass. |

These have a test now: that alerts keep their share of the turns in a flood, that a brief task overtakes, that a deletion ends a kept share, that a crowd retries less often, and that neither a late viewer nor a retry costs the results cache.
The last four were seen to fail without the code that they test. The bound of 13 catalogs stays, since four cannot give what that test now demands.

## Bugs behind the simulation's excuses

The oracle allows a conflict or a disputed ending, and demands neither. So the first 40 seeds missed three of these bugs, and two scripts now have the exact answers.
The bugs are in `tools/sim/testdata/seeded`, and `go test ./tools/sim -run SeededBug -seeded` plays them.

| bug | caught by |
| --- | --- |
| A hole beside a hidden sample is not named, or is named from a minute too early. | `TestSeeds` |
| One sender's marker ends a series that another still has. | `disputed_ending.txt` |
| A hidden sample is not stored. | the same |
| A conflict is not named, or is named from a minute too early. | `conflicts.txt` |

## Bugs behind the other excuses

The judge excuses a new host that nobody has heard, a scrape in flight, and three kinds of absent host that need not count against coverage.
`tools/judge/excuses_test.go` has a right answer for each, and the nearest wrong one. **One wrong answer gets through:** any false value at a step that a new host's scrape in flight decides is `undecided`, which fails no run.

The fault suite lets a host's two collectors stand in for each other. `hidden-not-kept` loses one series of the scrapes that are not shown.
Its order of late samples within a shard is tested only on made-up answers, in `tools/faults/check`.
