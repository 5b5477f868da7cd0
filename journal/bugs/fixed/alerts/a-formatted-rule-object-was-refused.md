# A formatted PrometheusRule was refused, and the rules' filters were ignored

**How it showed.** An object whose block `expr` began with an indented or empty line, as Prometheus's formatter leaves it, got a YAML error at a wrong line. A folded annotation with an indented list gained an empty line.
Apart from that, `/api/v1/rules` listed every rule despite `match[]` and `group_limit`, and a query ignored `stats`.

**Found by.** A test with setups from public bug reports.

**Cause.** Prometheus's loaders take text, so an object's spec, a later document, and a `prometheus.yml` without its scrape discovery are written out again. The YAML library does not write every block so that it reads back.

**Fix.** `yamlfile.Marshal` quotes every text of several lines. The two filters work as in Prometheus. `stats` gets a warning: an answer from summaries reads no samples, so Prometheus's counts would be zeros that mislead.

**Test.** `FuzzAnyDocumentLoadsAsItDoesAlone` and `TestRulesAreFilteredAndPagedAsInPrometheus`.
