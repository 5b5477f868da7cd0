# A Prometheus that read back could count a series twice

**How it showed.** A Prometheus with an external label pushed to Vouch and read from it. One series had all the labels of another, and one more. Its sum was 21 for 11, with no warning, and `rate` failed.

**Found by.** An independent test of what Vouch assumes of other programs.

**Cause.** A reply is sorted with the external labels. Prometheus takes those off, and merges the rest with its own series as if the order still held.

**Fix.** Each page of a stream is put in the order that it will have, and the stream breaks if two pages conflict. Prometheus sorts any other reply itself, so that comes without the labels, but only if they change its order.

A request does not say which matchers are external. They are its last, in order, and PromQL puts the name just before them. Where the name is elsewhere, Vouch goes by the names in `--alerting-config`.

**Not chosen.** Always leaving out the labels of `--alerting-config`. That misses every other site, and harms a reader that merely selects by one.

**Cost.** Such a stream's frames are decoded once more, which was not timed. Two cases stay wrong where one series has all of another's labels, since their requests are the same bytes as others:
`{job="a"}` from a reader whose external labels the cluster does not know, and `{__name__="x",site="a"}` from one to which `site` is not external.

**Test.** `TestAReadIsInOrderWithoutTheReadersExternalLabels` in `internal/server/api/promapi` reads with Prometheus's own client.
