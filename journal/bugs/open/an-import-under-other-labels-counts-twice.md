# An import that has a target under other labels can count it twice (open)

**How it shows.** An imported Prometheus had given a target a further label for one scrape, and a live sender had the target without it. For a few seconds a clean answer has both series.
In each such world the live sender missed a scrape just then, or changed its own labels.

**Found by.** A developer, with new samples of the enumerated worlds. One seed had it in 3 of 150 worlds of imports.

**Cause.** It is not traced. The imported scrape is published, and the time is named only from where a live scrape is overdue. So the seconds before or after that stay clean.

**Fix.** None has been tried.

**Test.** `TestTheWorldsOfKnownIssues` in `tools/worlds` is expected to fail, with worlds such as `import:lfo,lag=0 collector:dll,phase=7`.
