# Some results of a Prometheus with the same rules are counted twice (open)

**How it showed.** A Prometheus with external labels sent the results of rules that Vouch has too, and `sum(r)` was cleanly doubled. That happened for a rule with `absent`, and for an `or`, or namesakes, of which only one side aggregates. It also happened for a constant, where `x > scalar(r)` became empty, for federated results, and for a rule on a recorded name that was sent too. This came with [reading what is sent under a recorded name](recorded-name-hides-samples.md), and was in no release.

**Cause.** A sent series is taken for a copy only if the rule is sure to drop its extra labels, and one of the rule's raw inputs has them all. A Prometheus that sends only its results, for hosts that collectors scrape, cannot be told from one at the edge at all.

**Fix.** A constant is always a copy, the job of a federation is not looked for on the input, and recorded names count as inputs. The rest has none yet. Have that Prometheus drop the recorded names in `write_relabel_configs`.

**Test.** `TestCopiesOfARulesResultsAreKnownWhateverTheRule` in `internal/ruler` is expected to fail for `absent` and `or`.
