# Three requests that Prometheus takes got a 400

**How it showed.** They were `metadata?limit=-1`, Prometheus's own least and greatest times, and a multipart form.

**Found by.** The outside review of 0.2.

**Cause.** Each was parsed more narrowly than Prometheus does.

**Fix.** All three are taken.

**Test.** `TestMetadataTakesMinusOneForNoLimit` has the first, and `TestFormsAndTimesThatPrometheusTakes` the others.
