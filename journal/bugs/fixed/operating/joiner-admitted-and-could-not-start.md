# A server was admitted, and then could not start

**How it showed.** A joiner inherited `--alerting-config`, a file that its machine lacked, and exited. The cluster was then never settled, which held up every restart.

**Found by.** The outside review of 0.2.

**Cause.** The cluster's flags came only with the admission.

**Fix.** The joiner first asks for the cluster's terms, and tries its flags, settings, folder and ports. Only then does it apply. A server of 0.2 gives no terms, and admits it as before.

**Test.** `TestAServerThatCouldNotStartIsNotAdmitted`.
