# Two senders of one counter can still fake a reset, if the shard cannot tell that there are two (a limit)

**How it showed.** Two Prometheus servers without a replica label push one target, and their scrapes overlap. The later sample has the older value, and a clean `rate` adds the counter's whole value.

**Found by.** A developer, in fixing [the same for pairs and collectors](../bugs/fixed/pairs/two-senders-faked-a-counter-reset.md).

**Cause.** Remote write does not say who sends it.

**Fix.** At first none. Holding every push against a collector's samples was tried, and the simulation showed it to drop true samples beside a stray one. Between two unlabelled pushers it would drop what a single sender has sent, and every gauge that falls for the first time would lose samples.
Then a declared counter's fall was named while its `up` kept no single schedule, and the rest was called a limit. [A second reading](../checks/changed-checks-7.md#limits-whose-proof-does-not-hold) found that addresses and times tell more.
Now [those prove a second sender](../decisions/completeness/sources.md#senders), and its whole target is a conflict.

**Tests.** `TestTwoSourcesOfOneSeriesAreAConflictForAsLongAsBothSend` and `TestReadingsInTheWrongOrderFakeNoResetInACounterOfUnknownType`.

**What is left is a limit.** Each row has a test in `internal/query/conflicts_test.go` that plays both worlds, and compares their batches and arrival times.

| two senders | one sender | both are |
| --- | --- | --- |
| share an address, and are half an interval apart | has half that interval | clean |
| share an address, and send no `up` | pushes as its job starts and ends | clean |
| the second has had one scrape | has moved its turn | clean |
| are replicas on two hosts behind one address, with no counter | is a pair on one host | clean |
| have two addresses, and are half an interval apart | alternates between two addresses | named |
| the second has a delay | has its clock set back | named |

In each clean row the one sender is healthy and common, so naming both would make healthy fleets warn. Where evidence comes later, the past is named too.

**Tried.** Naming writers with one address and no `up` was built: by uneven gaps that repeat to within 25 ms for four periods, less those that one timer makes by reading another.
An independent tester then had two healthy senders named as a `conflict`: one script that pushes as its job starts and ends, and in 19 of 85 answers the last of three Prometheus servers that federate each other. So it was undone.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. Each sample is there once, as in a Prometheus that both push to. The twin that was read compares bytes and times. From two addresses it is soon named.
