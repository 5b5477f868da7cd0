# One query, several splits

> Current. One query, split in several ways.

Which summary suits a query depends on how much error its client accepts, so some queries failed the check on accuracy at every refresh.
A query may now be planned in several variants, and a request takes any that is accurate enough for it.
Always keeping the exact values instead would take 200 kB a step, where a sketch takes 0.4 to 13.

## The problem

Which summary suits a query depends on the client as well as on the text. Bins cannot answer `max_error=0`, a median near zero, or
a threshold that sits on the value. Such a query passed six checks, failed the seventh, and read raw samples at every refresh, for
as long as it was asked.

## Options

- **Keep the values in every quantile's summary.** One way for all, but 27,000 values take 200 kB a step where bins take 0.4 to 13 kB.
- **Let the request's options name the one summary that it may use.** Then a second client, with other options, is sent to raw
  samples while a summary that satisfies it is there.
- **Variants** (chosen). A planned query carries a `Variant`. A request tries every variant of its query that is in the plan, the
  exact one first, and the accuracy check decides. Only if all fail does it ask to have one learned: the cheapest that its options
  allow, and the exact one if that was tried and was not accurate enough.

The exact variant of a quantile needed no new state: it is the split that was already used under `abs()` and the like, in which
producers ship their series. Memos are kept by variant. A set can declare `error_kind`, `max_error` and `min_confidence`.

## Limits

A query that has once moved to its exact variant stays there while it is asked. Going back would save memory, and would flap for a
value that hovers at a threshold. While a new variant is backfilled, two servers may answer from different ones, each within its
certificate.
