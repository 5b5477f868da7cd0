# A late sender is not waited for once another has ended a series (open)

**How it showed.** One replica's good scrape lacked a series while the other was 25 s late. A clean answer lacked the samples that only the late one had.

**Found by.** The enumeration of worlds, whose oracle then excused it.

**Cause.** A sender that is late looks like one that has died, and was taken for that.

**Fix.** For pushers, the series is named while the silent one has sent nothing as new as the ending, for up to five minutes after its last sample. That counts against no group.
It stays open for imports, which mostly just stop, and for collectors. Naming those would name each series that ends when a collector's pod is replaced.

**Test.** `TestAPairThatDiffersAndFaltersShowsOneView`, whose oracle no longer excuses a pusher. `TestASeriesIsNamedWhileACutOffCollectorMayHaveIt` is expected to fail.

**Cost.** Answers warn about series that end while one replica of a pair is restarting.

**Tried.** Waiting for a silent collector, and for an import that announces its next samples, was built. An independent test stopped one of two collectors, and every host with a series that then ended was named. So it was left out.
