# An upgrade of the chart that left out its rules removed them all

**How it showed.** By reading, and then with Helm 3.22. `helm upgrade --set image.tag=...` puts every other value back to its default. The servers then unloaded all rules within seconds, and nobody was paged again. A rule file that was written as YAML, and not as a string, gave a ConfigMap that Kubernetes would refuse.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Servers used to refuse an empty folder of rules, and so kept the last ones for good. [The fix for that](packages-and-advice-that-failed.md) could not tell `rules: {}` from no value, since the first was the default.

**Fix.** There is no default. An upgrade without the value fails while the installed ConfigMap has rules, and `rules: {}` removes them. A file may be given in either way.

**Test.** `TestAnUpgradeRemovesRulesOnlyWhenAskedTo` in `packaging/helm` renders that part of the chart, with stand-ins for Helm's functions. Its `lookup` finds only the right object, and gives an empty map for any other, as Helm's does. Helm itself has linted the chart, and rendered it against a stand-in for the API server: with rules, with `{}` and with no value, over a release that has rules, one that has none, and none at all.
