# A pushed scrape was missing during an import (open)

**How it showed.** `TestMovingOverByTheGuide` failed once, under the race detector at a load of about 130. A Prometheus pushed two targets while its history was imported.
Two minutes later, a rate still differed from Prometheus's: by up to 4% at two steps, and by 0.04% at later ones. That fits one missing sample. The test asks with `min_coverage=0` and keeps no certificate, so we do not know whether the gap was named.

**Cause.** Not known. Prometheus may not have sent the sample, or [the rule that publishes each scrape once](../publishing.md) may have passed over a late one.
80 simulated runs of a pusher that skips and delays scrapes, half of them beside an import, lost nothing.

**Test.** None shows it.
