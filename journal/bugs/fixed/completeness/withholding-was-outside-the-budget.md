# What many operands withheld took memory outside the request's budget

**How it showed.** In one of four runs of `tools/hostile` with `--memory 2GiB`, on a busy machine, a server took 2,075 MiB. That run left no profile. In the largest heap of another, 263 MB were withheld groups. That this caused the failure is likely, and not shown.

**Found by.** The project's own tests or fault scenarios.

**Cause.** Each operand's withheld groups are copied at every node above it, and equal ones are dropped only at the top. Nothing bounded that but the length of the query.

**Fix.** A client's query with more than eight operands, which withhold over 131,072 groups in all, is withheld whole, and so refused as `incomplete`. Alerting rules are exempt.

**Test.** `TestManyOperandsThatEachWithholdMuchAreWithheldWhole` in `internal/query/coverage`.

**Cost.** Such a query gets no answer for its other groups, unless it has `min_coverage=0`.
