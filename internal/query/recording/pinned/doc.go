// Package pinned holds the steps of recording rules that must outlive their samples. It has no clock, disk or
// network, and all its times are Unix milliseconds.
//
// A rule's steps are a cache while its samples last. If the rule has a retention, or reads its own results, they cannot
// always be made again. So once they are too old for late samples, they are saved in files, a [Block] at a time. The
// values alone would not do: a depot whose hosts were silent would come back as a clean, low number. So a block's
// [Contents] also say who was absent and what was withheld.
//
// The alerts' log lists the files, in a [Term] for each version of a rule. Here `sum(x)` was edited to `sum(y)` at noon:
//
//	term 1   sum(x)   [00:00 .. 04:15] [04:16 .. 08:31]  ...  until 12:00
//	term 2   sum(y)                                           after 12:00  ...
//
// Term 1 keeps the rule's text, so its steps up to noon are still evaluated, and pinned in their turn.
//
// What must hold:
//
//   - An edit takes no step from a term. Only its retention does.
//   - A step that is in no block, and whose samples are gone, is lacking. That is not the same as a step without series.
//   - A step has all the samples that have come for it, or is among its term's missed steps. A deletion takes nothing from it.
//   - No request is shown a group that the raw samples would have withheld from it. It may be shown fewer.
package pinned
