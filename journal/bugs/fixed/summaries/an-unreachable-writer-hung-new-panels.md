# New panels hung for 30 s while one server's HTTP port was blocked

**How it showed.** One server of three got no packets on that port, and its log's port still worked. On the others, each panel with a new value of its variable took 30 s.

**Found by.** An independent test of held views.

**Cause.** That server still counted as a writer, and a read of held views waited for it in full.

**Fix.** A first load looks every 2 s whether its writer lags, and then asks another replica. That was built for [rushes](../../../decisions/summaries/the-opening.md). Such panels now take 2 to 3 s.

**Test.** `TestAWriterThatGetsNoPacketsHoldsUpNoNewPanelForLong` in `storage/mirror`.
