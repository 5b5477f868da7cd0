# The judge finds a pair's acknowledged samples left out

**How it shows.** `fleet.yaml --scale 0.125 --declare --senders 1000 --pairs --ruler --history 10m`, on three servers with ten cores at `4f295d26`, fails: 15 of 1,000 checked answers are "acknowledged samples left out".
In the three that the report gives, the host is named, with the time of its last shown scrape. But a part of its next scrape had been acknowledged, and is not in the answer. No sample was lost or doubled, and none of 125 pages was lost or false.

**Found by.** The first run of the judge with pairs under [one sender a turn](../../../decisions/pairs/turns.md). The same command was not run under the rule before.

**Cause.** There were two, and the first hid the second. The hosts were rightly named: the workload holds a scrape back from both replicas at once, for up to two minutes, and cuts a depot off.

- **The judge was wrong about pieces.** Such a host comes back through sixteen queues, which flush up to 5 s apart. Its scrape waits until one replica has it whole, as the rule demands, and the judge demanded each piece at once.
- **The product was wrong about whole scrapes.** With that excused, a run at 2,400 hosts still had 5 of 1,000 wrong. While a backlog drains, adding a producer up is put off for up to 40 s, and its turns were decided only then. So scrapes that both replicas had wholly acknowledged stayed hidden.

**Fix.** A named host of a pair owes the judge only whole scrapes. A tester has read that. The judge no longer shows that the pieces can be read under `__sender__` meanwhile, which the recorder does.
The piece that completes the owner's scrape now has its lane reviewed and the turns decided, before it is acknowledged. That takes no new verdict or catalog while the old one leaves no answer clean.

To excuse the whole scrapes too would have been within "is there once, or is named". But a host that is back would then be shown 40 s later with a pair than with one sender.
Deciding without the review was tried first. A stale marker then waits for its `up`, and holds every later turn.

**Test.** `TestABacklogsScrapeIsShownWithItsLastPiece`, and three cases of `TestSendersAndTurnover`. Two of those show that the judge still catches a whole scrape that is hidden behind a name, and a piece that is lacking without one.
