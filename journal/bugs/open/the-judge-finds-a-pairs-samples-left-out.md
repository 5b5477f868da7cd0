# The judge finds a pair's acknowledged samples left out (open)

**How it shows.** `fleet.yaml --scale 0.125 --declare --senders 1000 --pairs --ruler --history 10m`, on three servers with ten cores at `4f295d26`, fails: 15 of 1,000 checked answers are "acknowledged samples left out".
In the three that the report gives, the host is named, with the time of its last shown scrape. But a part of its next scrape had been acknowledged, and is not in the answer. No sample was lost or doubled, and none of 125 pages was lost or false.

**Found by.** The first run of the judge with pairs under [one sender a turn](../../decisions/pairs/turns.md). The same command was not run under the rule before.

**Cause.** Not traced. Probably a torn scrape is waiting for its other pieces or for the other replica, or has been passed over. The rule allows that if the time is named, and the judge does not.
Either the product must show it, or the judge must follow the rule, with a second reader. The judge's run in `./test all` does not show this.

**Test.** None but that command.
