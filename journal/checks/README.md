# Checks

<!-- Do not edit this list, but run: go test ./docs -rewrite -->

- [Two seeds in which a watermark passed a collector's seal](a-watermark-passes-a-seal-in-the-simulation.md)
- [Two untraced seeds of alerts, replayed](alerts-replayed.md): The recorder's seeds 170006 and 180021, and `tools/alerts -long`, after the fixes to due steps, the shadow and missed episodes. Neither breach came again, so neither is traced.
- [A second reading of the checks that changed with turns, episodes and the split packages](changed-checks-10.md): The tests that changed with the turns, the episodes and the split packages, two faults of the fault suite, and what the shorter manual had lost.
- [A second reading of the checks that changed with format 7](changed-checks-11.md): The checks that changed with format 7, three that were restored, and two bugs that had passed for limits.
- [A second reading of the checks that changed after `22ef82ba`](changed-checks-12.md): Bugs that were seeded behind the later changes to oracles, and two checks that were tightened.
- [A second reading of the checks that changed after `f56e8339`](changed-checks-13.md): A new test that failed at random, three checks that were tightened, and what the new twins show.
- [Checks that were changed, second reading](changed-checks-2.md): The same for the checks that were changed after that reading.
- [Checks that were changed, third reading](changed-checks-3.md): And for those of the third batch of fixes.
- [Checks that were changed, fourth reading](changed-checks-4.md): And for those of the fixes for what testers found, of which two had been weakened.
- [Checks that were changed, fifth reading](changed-checks-5.md): And for those of the last fixes, of which two tests of discovery and those of slow moves had been weakened.
- [A second reading of the checks and limits that changed with the new roster, alert policy, notifier and recording rules](changed-checks-7.md): The oracles, upgrade tests and limits of 0.4.0: which checks are weaker, and which limits lack a twin.
- [A second reading of the checks and limits that changed as the last known wrong answers were closed](changed-checks-8.md): The twins and looser oracles that closed the last known wrong answers, and a limit that was a bug.
- [A second reading of the checks that changed with slabs, programs and zones](changed-checks-9.md): The tests that went with the tables and the kernels, and three twins.
- [A second reading of the checks that changed in 0.3.0](changed-checks.md): A second reading of the checks that changed in 0.3.0, and which of them are weaker than they should be.
- [What closed each loss, wrong answer and wrong page of 0.3](closed-since-0.3.md): An audit of the losses, wrong answers and wrong pages that were known in 0.3.
- [Prometheus's compliance suites](compliance.md): Prometheus's suites for remote write and for alerts, and each failure explained.
- [The independent check of the rewritten core](fault-check-2.md): The independent check after the log, the roster and the summaries were rewritten.
- [The independent check of prefetching, deletion and the reboot guard](fault-check-3.md): The independent check of prefetching, deletion and the reboot guard, and what is still open.
- [All fault scenarios and seeded bugs, during the fixes of 0.3.0](fault-check-4.md): All scenarios and seeded bugs during the fixes of 0.3.0, with three failures, and the state of the checks that had been loosened.
- [The scenarios and the recorded runs, after the third batch of fixes of 0.3.0](fault-check-5.md): The scenarios, the reproductions and twelve recorded runs after the third batch of fixes, with one scenario that fails on speed.
- [The scenarios and the reproductions, after the fixes for what testers found](fault-check-6.md): The scenarios and the reproductions after the fixes for what testers found, with one failure of each.
- [The scenarios, the reproductions and the long runs, after the last fixes](fault-check-7.md): The scenarios, the reproductions and the long runs after the last fixes, with one scenario that fails on speed.
- [The final check](final-check.md): The checks repeated after the last fixes.
- [The first full run of the tests for 0.6](first-full-run-of-0.6.md): What the whole suite found after the fixes of wrong answers, and the one checker that changed for it.
- [The last check of 0.6](last-check-of-0.6.md): Every result on the frozen commit, what a rehearsal found before it, and the second readings.
- [Checks that failed without a bug, missed one, or could hide one](mended-checks.md): Checks that failed without a bug, missed a seeded one, or could hide one.
- [What a new reader misread](new-reader.md): What somebody who knew only Prometheus misread in the documents.
- [The independent check of the promises, during the fixes of 0.3.0](promise-check-1.md): The independent check of the promises during the fixes of 0.3.0, with each breach and what was not checked.
- [The tenth independent check of the promises, as serving was replaced](promise-check-10.md): The check as serving was replaced, with dashboards under late samples, backlogs and deletions.
- [The eleventh independent check of the promises, as slabs, programs, zones and teams arrived](promise-check-11.md): The check of slabs, programs, zones and teams, with random queries beside Prometheus.
- [The twelfth independent check of the promises, on the last commit that changes the system](promise-check-12.md): The last check of 0.4.0, with every scenario, seeded bug and reproduction, and a double count after forgetting.
- [Checks of 0.5 between its fixes](promise-check-13.md): Checks of 0.5 between its fixes.
- [The last check of 0.5](promise-check-14.md): The last check of 0.5.
- [A tester's check of the fixes for 0.6](promise-check-15.md): The fixes for 0.6, tried on real processes by a tester who wrote none of them, with the second readings of changed tests.
- [A tester's check of turns, exports and upgrades](promise-check-16.md): One sender a turn, `vouch export`, rolling upgrades and final backups on real processes under faults, with the second readings of changed tests.
- [A tester's check of held views, mends, catching up and the bucket](promise-check-17.md): The redesigns of serving, leases and history on real processes under faults, with the second readings of changed checks.
- [The independent check of the promises, repeated after the fixes of 0.3.0](promise-check-2.md): The same check repeated after those fixes, with a second reading of the breaches that were put down to the recorder.
- [The third independent check of the promises, before the last fixes of 0.3.0](promise-check-3.md): The check before the last fixes, which also covers PromQL against Prometheus, overload, many rules and retention by size.
- [The fourth independent check of the promises, during the last fixes of 0.3.0](promise-check-4.md): The check during the last fixes, on 39 seeds with no breach let pass, with what it found and what is still open.
- [The fifth independent check of the promises, during the last batch of fixes of 0.3.0](promise-check-5.md): The check during the last batch of fixes, on 51 seeds, with an upgrade, TLS, failing calls and two Alertmanagers, and 15 more promises.
- [The sixth independent check of the promises, before the last fixes of 0.3.0](promise-check-6.md): The check of all 120 promises before the last fixes, on 30 seeds, with four new bugs.
- [The seventh independent check of the promises, after the fixes for what testers found](promise-check-7.md): All 120 promises again after the fixes for what testers found, on 12 seeds, with one new bug.
- [The eighth independent check of the promises, after the last fixes](promise-check-8.md): The check after the last fixes, on 12 seeds, with two known issues and one breach that is still open.
- [The ninth independent check of the promises, as the roster's write side was replaced](promise-check-9.md): The check as the roster's write side was replaced, on 14 seeds and with pairs under load, with what still fails.
- [Power loss and partitions on separate machines](real-machines.md): Power loss and partitions on separate machines.
- [Checks for returning hosts, and a second rush](returning-hosts.md): Three checks, written before backlogs and undeclared panels are rebuilt, and what they do not see.
- [What more seeds found](seeds.md): What forty times as many seeds found once the rewritten parts met.
- [The seven failures of the last check of 0.6](seven-failures.md): What each was: two bugs that are fixed, one that is open, and four faults of the simulation's oracle.
- [The limits of 0.2 that took back a promise](small-print.md): The limits of 0.2 that took back a promise, and what became of each.
- [What became of the suspicions about answers](suspicions.md): What became of the things about answers that were only suspected.
- [What testers found in the last batch of fixes](testers-2.md): The same for the last batch of fixes, two of which were undone.
- [The first independent tests of 0.7](testers-of-0.7.md): What three tests of the whole system and six of its fixes found, and their readings of changed tests.
- [Independent tests of 0.7, and of the fixes to rules, retiring, imports and the ways out](testers-of-the-later-fixes.md): Three open-ended tests found 13 bugs and no lost sample. Seven tests of the fixes found 26 bugs that those had brought, so several fixes were undone.
- [Independent tests of 0.7's work on speed and memory](testers-of-the-speed-work.md): Five tests of about half an hour found no loss and no wrong value from summaries, five new bugs and six old ones.
- [What testers found when they tried to break the system](testers.md): What four rounds of testers found on real processes, and the leads that nobody followed.
- [The failures that nobody had traced](untraced-failures.md): What lay behind the failing seeds of the recorder and the simulation, and the checks that are strict again.
