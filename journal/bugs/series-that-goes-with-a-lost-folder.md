# A series that goes while its collector loses its folder is named for five minutes (open)

**How it showed.** A collector came back with an empty, old or damaged `--dir`, and a series had left its target meanwhile. The healthy host was named, and the series' groups withheld, for five minutes. A restore that loses a stale marker does the same. If the target is failing when the collector comes back, its series stay named, unless they belong to another producer than its `up`, and something else still feeds that one: then they end after five minutes.

**Cause.** Only the collector's files say which series a target had, so nobody writes the marker.

**Fix.** None yet. Ending the series in the roster would be worse: without a marker, its last value stays in answers for those five minutes, and they would be clean. The shard would have to write a sample that nobody has sent, or tell the collector which series it misses.

**Test.** `TestASeriesThatGoesWhileItsCollectorLosesItsFolderEnds`, which is expected to fail.
