# Servers can differ under `--retention-bytes` (open)

**How it showed.** One server answers with old samples that another has dropped. The shorter answer warns.

**Found by.** A review of what the documents and tests admit.

**Cause,** as read from the code. Each answers by what its own replicas have.

**Fix,** in part. [Raw samples are now read from the fullest replica](../fixed/storage/a-small-disk-shortened-answers.md). Summaries that reach back so far are still those of the server that is asked, and so are raw samples while every fuller replica is away or slow.
To hide on all replicas what one has dropped would let one small disk take away history that two others keep.

**Test.** `TestReplicasServeTheSameSamplesOnceOneHasDroppedSomeForItsSize` is expected to fail.
