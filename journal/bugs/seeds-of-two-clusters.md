# A collector whose servers are of two clusters sends to either (open)

**How it showed.** In a test, a collector was given one server of each of two clusters, and had its batch acknowledged by whichever it asked first. The other cluster lacks those samples, and names the producer if it knew it.

**Cause.** A collector learns its cluster from the first server that answers, and keeps its other seeds as a last resort.

**Fix.** None in the collector. The cluster [keeps removed founders from founding another](removed-founders-founded-again.md) wherever it can reach them, which was the only way to get there without an operator's mistake. A collector cannot tell which of two clusters is meant, and would have to wait for every seed to know that there are two, though seeds are often down. One that kept to the first cluster that it had met would stop for good when that is founded anew.

**Test.** `TestNothingIsSentWhileTheSeedsAreOfDifferentClusters` in `collector/uplink`, which is expected to fail.
