# After a restart, a slow Consul service or Kubernetes namespace had its healthy targets ended

**How it showed.** A collector was restarted while one of a source's two services, or namespaces, took 25 s to answer. The sum of ten healthy targets was a clean 2, and paged.

**Found by.** A tester of the clients and connectors.

**Cause.** The collector took a source's first answer for the whole. But Consul answers for each service by itself, and Kubernetes for each namespace.

**Fix.** The collector notes which files, DNS names, services and namespaces a source has answered for, and waits for all of them. Where Consul's services come from its catalog, it asks the catalog too. If a job copies the namespace to a label, a target waits only for its own. That replaces the reading of discovery's error counters, so an old error no longer keeps a removed target named.

**Test.** `TestASourceHasAnsweredOnlyOnceAllOfItsPartsHave`, `TestANameThatCannotBeResolvedIsNoAnswer`, `TestAFileThatDiscoveryCannotReadIsAFailure`, `TestATargetOfAnEarlierRunHasTheNamespaceThatItsJobCopies`.

**Cost.** A source that reads Consul's catalog asks for it once more at its start, and at each refresh until all services have answered.
