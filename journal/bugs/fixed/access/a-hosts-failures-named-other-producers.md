# A host's token, or a standby that could not reach its targets, had others' endings named as failing

**How it showed.** A host pushed an `up` that turned to 0 at chosen times. Pushed series anywhere that had no `up` and ended at one of them were named as failing, and their groups withheld. With enough such times or markers, it could also push real failures out of its shard's lists. One of a pair that could not reach its targets did the same by accident.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [Shards published](../completeness/pushgateway-failure-through-two-gateways.md) every pushed failure, whoever had sent it, and every zero of a standby, though only the first leaves markers. With 40,000 targets at 15 s, those cover nine milliseconds in ten.

**Fix.** The gateway or server that takes a push from a host's token marks its batches as confined, and nothing in those is published or listed. Of a standby's zeros, only the first in a row is.

**Test.** `TestAHostsFailuresExplainNoMarkersOfOthers`, `TestAHostsPushReachesTheLogConfined`, `TestAGatewayPassesOnAHostsPushConfined` and `TestAStandbysLaterZerosExplainNoMarkers`.

**Cost.** The mark is a push's epoch, which 0.2 ignores, and a gateway of 0.2 does not set. A checkpoint of format 5 has a byte more for each failure.
