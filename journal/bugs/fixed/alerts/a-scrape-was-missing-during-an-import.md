# Three pushed scrapes were missing during an import

**How it showed.** `TestMovingOverByTheGuide` failed once, under the race detector at a load of about 130. A Prometheus pushed two targets while its history was imported.
Two minutes later, a rate still differed from Prometheus's: by up to 4% at two steps, and by 0.046% at later ones. That is what three missing samples in a row do to the mean interval, by which a rate extrapolates.
They were from 50 s after the snapshot, while the import was at the day before.

**Cause.** The test, as far as a run without its logs can be explained. It gave Prometheus `--storage.remote.flush-deadline 5s`, to stop sooner. But Prometheus also applies that deadline when it
changes the number of its queues, which it does when requests are slow, and then drops what the old queues still hold. Our first guess had been [the rule that publishes each scrape once](../../../decisions/pairs/publishing.md).

With each request delayed by 5.5 to 8 s, the test failed in both of two runs. Three and six scrapes in a row were missing, also under `__sender__`. `prometheus_remote_storage_samples_failed_total` counted them, and the certificate named the gap.
With the default deadline of a minute, which the guide leaves alone, it passed under the same delay. So did five runs in which the gateway or all of Vouch was paused for 5 to 10 s at a time.

**Test.** It now has the default. When it fails, it lists the missing scrapes, the certificate, and what Prometheus says that it could not send.
