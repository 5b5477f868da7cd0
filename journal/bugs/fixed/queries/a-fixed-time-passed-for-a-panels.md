# A fixed time was moved back as if it were a lagging panel's

**How it showed.** A table at a chosen time showed 788. In 3 of 25 opens, its link showed 780, dated 8 s earlier. Another client was asking the same query with a "now delay".

**Found by.** An independent tester, in Chromium.

**Cause.** The lags were kept for each query, whoever had asked. As a fixed time grew older, its lag passed the panel's, and it was taken for that panel's next refresh.
In an overload, every time of the last 150 s was moved, with no sign that it followed the present.

**Fix.** Only a client's own requests show that its times keep pace, and a time that it asks for again at once is taken as it was at first. Later it is meant: the first form of this fix kept it moved back, and so failed an older reproduction. A client is an address, a `User-Agent` and a dashboard, which a server now passes on to its peer.
An overload only widens what counts as keeping pace: the times must still go forward. A time that was the present on arrival stays so, however long the server keeps it waiting.

**What stays.** A client that asks for two chosen times, as far apart as its two requests, sends just what a panel does. The second answer's timestamp and watermark are both the step that was used.

**Cost.** Each client's first lagging request reads raw samples, where only the first of all did. In an overload it may be refused. A query keeps up to 256 lags of 32 bytes, where it kept 32 of 16.

**Test.** `TestOnlyItsOwnPaceMovesAClientsTime`, `TestAClientThatStaysAtATimeMeansIt` and `TestAPeerTellsClientsApart`.
