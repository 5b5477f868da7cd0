# Recording rules as tiles

## The problem

A recorded name was [replaced by its rule's text](recording-rules.md) before a query was planned, and a second mechanism, [archives](rule-archives.md), kept old steps. The standard SLO rules that Sloth generates
failed at seven SLOs, because all the rules of a name were joined into one expression. One 30-day error budget took 12 s or was refused for memory, because `r[30d]` became a subquery of 172,800 steps at each read.
Nine small layered rules were refused as too large. Text could not express a bare range over recorded and sent series, a selector with no name, or a rule that reads itself. Eight known issues had that one cause.

## What was chosen

A rule's steps are a cache of its expression, in tiles of 256 steps, and a name is resolved in `Select`. `internal/query/recording/doc.go` follows one query through it.
