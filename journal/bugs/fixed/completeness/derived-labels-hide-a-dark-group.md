# A dark group was shown if its label was derived, and one host could blank a join

**How it showed.** With the label from `group_left`, `label_join`, a constant `label_replace` or `or on`, a depot with no host was shown at a third of its value. One host of 40 that lacked one side of a join had the whole query refused. `scalar` showed points that its certificate listed as withheld.

**Found by.** The outside review of 0.2.

**Cause.** A label that could not be followed merged all groups into one, to which the 90% rule was then applied. The other side of a join was looked for only among the missing series. `scalar` was taken to keep its labels.

**Fix.** Each series' labels are taken through the expression, and a join looks up its partners in the catalogs. An operand of other producers is judged on its own. A group that still cannot be told from others may lack nobody. `by (__name__)` of a selector has a group for each name, of which all are withheld together if more is computed from them.

**Test.** `TestADarkGroupIsWithheldHoweverItGetsItsLabel`, `TestAHostThatLacksOneSideOfAJoinIsOneHostOfItsGroup` and `TestAScalarOfAWithheldGroupIsWithheld` in `internal/query/coverage`, and `TestADarkGroupIsWithheldIfItGoesByItsName` in `internal/query`.

**Cost.** While anybody is missing, an aggregation over a join between producers takes a pass over the selected series' labels for each request. One that groups by a label from `info` or from the metric's name is withheld whenever one producer is missing.
