# A rule file that is made to swell can exhaust a server's memory (open)

**How it showed.** In an attack with the admin's token, on a server with `--memory 512MiB`. An annotation that doubles a variable 30 times was taken, and its first step took the server past 2 GiB. So did the upload of a file of 240 KB, in which YAML's aliases repeat a long rule 20,000 times.

**Cause.** A template's [rounds](a-template-could-run-for-ever.md) and [result](templates-disturb-alerts.md) are bounded, but not its variables. A file is parsed by Prometheus's code, outside any budget.

**Fix.** None. Each of a dozen functions that return text would have to be replaced, and Prometheus does not export its own. Only an admin can load rules, who can as well delete every sample, and neither file is likely by accident.

**Test.** `TestATemplateCannotDoubleATextWithoutEnd` in `internal/ruler`, which is expected to fail.
