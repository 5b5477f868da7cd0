# Servers can differ under `--retention-bytes` (open)

**How it showed.** One server answers with old samples that another has dropped. The shorter answer warns.

**Found by.** A review of what the documents and tests admit.

**Cause,** as read from the code. Each answers by what its own replicas have.

**Fix.** None. Two ways were thought through, and neither was built. To hide on all replicas what one has dropped would let one small disk take away history that two others keep. To read it from those would need the dropped series' labels and summaries too, and answers would still differ while they are away.

**Test.** `TestReplicasServeTheSameSamplesOnceOneHasDroppedSomeForItsSize` is expected to fail.
