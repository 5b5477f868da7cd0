# A push with only foreign series stopped a vmagent

**How it showed.** It is what [an earlier fix](one-foreign-series-stopped-a-vmagent.md) left. A push of which nothing may be saved got a 403. vmagent sent such a push again, and nothing newer.

**Found by.** A developer.

**Cause.** vmagent drops a push only at 400, 409 and 415.

**Fix.** The first reply is still the 403 that is promised. The same bytes get a 400 when they come again, if the gateway has saved a push of that token and address in the last 15 minutes.
A 400 for all would have a vmagent with the wrong token drop the samples that it keeps until it has the right one.

**What is left.** If the first push that a gateway sees of a sender is foreign, as it may be after a restart, that is just what a wrong token sends. That queue waits until another of the sender's queues gets a push saved. vmagent has two for each core.

**Cost.** A lock for each push of a team's or a host's token. Of two vmagents with one token and address, one that should have another token loses its samples.

**Test.** `TestAForeignPushAmongSavedOnesDoesNotStopAVmagent`, and `TestAPushWithOnlyForeignSeriesIsForbidden` for the wrong token.
