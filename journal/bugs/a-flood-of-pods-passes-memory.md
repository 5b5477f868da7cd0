# A flood of short-lived producers passes the memory flag (open)

**How it showed.** With 10,000 new pods a second and `--memory 512MiB`, the largest process of `vouch up` peaked at 588 and 611 MiB in two runs. `7b64f192` reached 565 MiB in one run, which is just over the tenth too.

**Found by.** An independent run of the earlier reproductions.

**Cause.** Not traced. Without the presence that checkpoints now carry, it was 615 MiB. A build near `fbe136be` reached 622, with a live heap of 446 MiB where 0.4 has 437.

**Test.** None yet.
