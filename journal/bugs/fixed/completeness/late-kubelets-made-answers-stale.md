# Kubelets whose Prometheus was steadily late made everybody's answers stale

**How it showed.** Twelve healthy targets dated their own samples, and their Prometheus was 30 s behind. A sum over them and twenty punctual hosts was refused as `stale` in 60 of 60 queries.

**Found by.** An outside trial of 0.5, on real processes.

**Cause.** A dated series is complete only up to 5 s before its last scrape, since the next sample may be dated at any time after that. At a 30 s interval and a 30 s delay, it holds the watermark 65 s back. Only the delay was weighed against the 45 s for which summaries wait.

**What was weighed.** Giving the series a usual delay of 65 s would name it in every default answer, though it is complete enough for 25 s of each 30. Assuming that samples are no older than those seen so far would keep answers clean, but is a new guess that can be wrong in silence.

**Fix.** Summaries wait for a series only if the whole of its hold is within their limit. Beyond that a request still waits by the series' real delay, and names it only for the seconds in which waiting would be stale.

**Cost.** Once a kubelet's delay passes 10 s at an interval of 30 s or more, its samples are revisions, which cost repairs. Past 25 s, a share of such hosts is named at any time: a sixth at 30 s. The watermark is then nearly 60 s old, so an instant query finds no fresh step of the summaries, and reads raw samples. A higher `max_staleness` avoids both.
On real processes, none of 60 queries was then refused.

**Test.** `TestLateKubeletsMakeNoAnswerStale`, for three intervals and seven delays. Four of those failed before.
