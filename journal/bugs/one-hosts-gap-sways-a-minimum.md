# One host's gap can raise a rule on a minimum (open)

**How it showed.** One host of six was cut off. Its rate faded, and `min(rate(requests_total[2m])) < 5` paged. `min(min_over_time(recorded[1h]))` keeps such a dip for the hour. Prometheus pages too.

**Cause.** A group may lack one producer, or a tenth, and is then decided on all saved samples. That is about right for a total, and not for a minimum.

**Fix.** None. Judging a minimum strictly would leave its rule unknown, and decided from raw samples, whenever any host is missing, which in a large fleet is always. The page names the host in `vouch_absent`.

**Test.** `TestOneHostsGapRaisesNoRuleOnAMinimum` in `internal/ruler`, which is expected to fail.
