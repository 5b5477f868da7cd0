# Servers can differ under `--retention-bytes`, or call a planned query `unplanned` (open)

**How it showed.** The first warns, and the second takes replicas that are out of reach. If history that only some replicas keep is damaged on all of those, answers have only the retention's warning.

**Found by.** A review of what the documents and tests admit.

**Cause,** as read from the code. Each answers by what its own replicas have.

**Fix.** None yet.

**Test.** `TestReplicasServeTheSameSamplesOnceOneHasDroppedSomeForItsSize` is expected to fail.
