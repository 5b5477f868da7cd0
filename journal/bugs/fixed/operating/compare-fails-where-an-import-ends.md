# `vouch compare --sender` failed a sound move where the import ends

**How it showed.** A replica's history was imported beside its live pair. Windows that spanned both were `DIFFERENT`, for as long as the range had them.

**Found by.** An independent test of the guide to moving over.

**Cause.** That replica's history belongs to the sender `import`, which `--sender` leaves out.

**Fix.** Points that still differ are asked again with `__sender__="a+import"`, for which a shard gives both as one series. That costs one more query for those.

**Not chosen.** `__sender__=~"a|import"` gives two series, and no PromQL joins their windows. Passing over such windows would leave a rule on 30 days unchecked for a month.

**Test.** `TestCompareWithASenderPassesWhereItsImportEnds` in `cmd/vouch`.
