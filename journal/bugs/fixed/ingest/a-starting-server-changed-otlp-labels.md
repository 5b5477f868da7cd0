# A starting server made a gateway save OTLP points without their instance

**How it showed.** In two recorded runs, an acknowledged point was saved without its `instance` while servers restarted. Two scripts failed to repeat it.

**Found by.** An independent run of the recorder.

**Cause,** as read from the code. Which attributes make an `instance` depends on when the cluster was founded. A server that has not opened its log tells no history, and the gateway took that for a cluster from before format 6. It forgot the retention likewise.

**Fix.** A gateway keeps what it knew, and takes no push until some server has told the history.

**Test.** `TestAServerThatIsStartingTellsNothingOfTheClustersHistory`.

**Cost.** None, since no push can be saved before that.
