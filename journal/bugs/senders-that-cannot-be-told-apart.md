# Two senders of one counter can still fake a reset, if the shard cannot tell that there are two (open)

**How it showed.** Two Prometheus servers without a replica label push one target, and their scrapes overlap. The later sample has the older value, and a clean `rate` adds the counter's whole value.

**Found by.** A developer, in fixing [the same for pairs and collectors](two-senders-faked-a-counter-reset.md).

**Cause.** Remote write does not say who sends it. By reading, that fix also misses:

- a counter that is neither named nor described as one, and has risen fewer than four times in 16 intervals;
- the 16 intervals after a small fall has been saved, in which the series passes for a gauge;
- a sample that was left out in a move, and is sent again after three newer pushes with no collector's sample between them;
- a backlog of over 90 minutes that fills a hole from a wrong clock, since replicas may no longer have the same samples to compare it with;
- a pusher that begins beside a collector, and whose `up` is always both behind the collector's and over 10 s old;
- without replicas, a jump of over a tenth of the counter's value between the two readings, or a real reset between them;
- a clock that is ahead by more than `--max-ahead`, and whose samples come late enough to be taken.

**Fix.** None. Holding every push against a collector's samples was tried, and the simulation showed it to drop true samples beside a stray one. Between two unlabelled pushers it would drop what a single sender has sent, and every gauge that falls for the first time would lose samples.

**Test.** `TestTwoUnlabelledPushersFakeNoCounterReset`, which is expected to fail.
