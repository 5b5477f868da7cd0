# One answer about a histogram was refused after a move from Prometheus 2

**How it showed.** One of 34 answers was refused in two of three runs, where 31 had been before [the first fix](a-respelled-bucket-was-missing.md).

**Found by.** An independent run of the reproductions.

**Cause.** The stopped Prometheus is overdue some seconds before the collector's values stop waiting for it. The step between the two spellings was let pass only once the old one had ended.
Until then it was named, and the watermark stood in it. The first test asked only afterwards.

**Fix.** That step is let pass as soon as the value at its end is saved.

**Cost.** None.

**Test.** `TestAHistogramIsNotWithheldWhileItsNewSpellingTakesOver`.
