# A gateway without credentials passes on changes of rules, drops and retirements

**How it showed.** Grafana passes any viewer's request on to its data source. So a viewer could delete a rule file, set a drop, or end a dead host's page.

**Found by.** A review of what the documents and tests admit.

**Cause.** The gateway listed what to refuse, and only deletions of samples and servers were on the list.

**Fix.** It passes on only what is known to be a read, unless it has `--allow-changes` or `--allow-deletion`. A POST to a path with dots in it is no read.

**Cost.** Scripts that change something through such a gateway need a server's URL or the flag. The benchmarks load plans through the gateways of `vouch up`, which listen only on loopback, so those get the flag.

**Test.** `TestAnOpenGatewayPassesOnOnlyReadsUnlessAllowed`.
