# Tests that pass on a busy machine

> Current. Tests that pass on a busy machine.

Six tests failed when every package ran at once under the race detector, beside other work, at a load of 600 on 32 cores.
`./test` now runs the packages that start real processes after the others, with half as many tests at once as there are cores.
Only one of the six had found a bug, and it failed on a quiet machine too.

| test | cause | what changed |
| --- | --- | --- |
| `TestTheInterface`, refused samples | A bug: a refused backlog withheld its series for 90 s. | The roster; see [bugs](../../bugs/fixed/before-0.4/bugs.md). |
| The rest of it, and `TestAHealthyFleet` | Appends stalled for 8 s and senders fell behind, so they were named. | Only when they run. The fleet passes alone on one core. |
| `TestAPromptVerdictOnARevisionIsHeldAndNeverEarly` | It took any acknowledgement for early, even after the dead server's lease. With the process frozen at times, all 400 that it objected to came at least 586 ms after the lease's end. | It compares with that end, and begins again if it missed the lease. A seeded early acknowledgement fails it. |
| `TestOpenTelemetryPushesAndClientGolangReads` | Its polling had the query learned, which moved the watermark back to a step before the first sample. | It waits for the next step. |
| `TestTheWaysToLookAtAnAnswer` | The sample that it looked for left the window after 15 s. | There are 31 such samples. |
| `TestABadBackupIsNeverTakenForAWholeOne` | It read a slow backup's progress, on standard error, as JSON. | It skips that. |

The wrong guess was that load explained all of `TestTheInterface`. Load hid the bug, by changing the message from `limited` to `absent`.

## Ten minutes on four cores

On a virtual machine of four cores, every test under the race detector took 1,715 s from an empty build cache, of which about 350 were compiling and linting. The tests without real processes alone
kept the cores busy for over eight minutes, so no order of running them would fit. So `./test` without arguments now runs every test without the detector, and more of them at once.
That took **455 s** with a warm cache, and 731 s with an empty one, in one run each and without Chromium. CI, and `./test` with packages named, still use the detector.

The warm run showed two tests that depended on luck. One was `TestASmallFleet`. The other flips a bit in the last write of a killed server's log, and demands that the server loses its vote.
If the kill came during that write's sync, the write was never acknowledged, and the server rightly kept its vote. With 15 ms added there, the test failed 8 times of 8.
It now drops such a write and damages the one before. It then passes 8 of 8, and still fails 8 of 8 if the server ignores a missing end.

## Ten minutes on four cores

On a fresh clone with a warm build cache, `./test` took 21 min 53 s on four cores that others were also using, at a load of about 100.
Profiles of the slowest packages showed no test that stood out: each took 26 to 68 s of CPU. The simulation's 300 seeds took the longest, and the rest was waiting and linking.

- The simulation plays 40 seeds, which reach everything that is rare. CI plays the 300, which it had never done.
- The binaries are built once, and no longer twice by each of nine packages.
- The packages with most tests start first, and more run at once, since most of them wait.

It then took 13 min 10 s at a load of about 80, and 26 minutes of CPU, which is six and a half on each of four cores. The changes were not timed one by one.
In that run two packages built the binaries with a settable clock at once, beside the running servers. That is now done once, beforehand.

## Three minutes after a change

**The problem.** After one changed line in `internal/roster/lane`, `./test` took **864 s** on four cores, and 50 minutes of CPU. It passed `-count=1`, and started real servers.
Of 2,504 tests without real servers, the 203 that took over 2 s had nearly all the time. The others took 356 s together.

| option | why, or why not |
| --- | --- |
| `if testing.Short()` in each slow test | The usual way, but it edits two hundred tests in files that others were changing. |
| A build tag on slow files | Slow and quick tests share files and helpers, and the linters would miss those files. |
| Leave out the slowest packages | Those are `query`, `ruler` and `store`, where most changes are. |
| **One list, `.ci/slow-tests`, for `-skip`** | Chosen. Go caches a run with `-skip`. A plain `go test -short` does not read the list, and nothing but a reader notices a new slow test. |

By time alone, the list would have had every generated test, and those find the most. So the simulation, the worlds, the random queries, Prometheus's suite and the log's random faults stay, most with fewer seeds.
The linters run beside the tests. The same change then took **128 s**, and 8 minutes of CPU. After an hour of others' changes it took 377 s, of which most was compiling and linting.
Each figure is one run, on four cores of a machine whose other cores were busy. In the run of 864 s, `TestMembersGossipOverTLSAndStrangersStayOut` failed with an EOF, which was not traced.

**CI** calls `./test all`, which prints each stage's seconds, and goes on after a stage has failed. These changes should shorten it. They come from reading the scripts, and were not timed on a large machine.

- The linters ran alone, before everything. They now run at a low priority beside the first tests.
- The binaries of the last stages are built then too.
- The hostile queries mostly wait. On 24 cores or more they run beside the simulation and the corpus, with 12 cores to themselves.

The fault scenarios and the judge still have the machine to themselves. Running them beside anything would change the load under which they must pass.
