// Package archive holds the past of the recording rules that have a retention of their own. It has no
// clock, disk or network, and all its times are Unix milliseconds.
//
// A recording rule is a view, so its history ends with the raw samples. To outlive them, its steps are
// evaluated once more when they are too old for late samples, and the answer is saved as a [Block].
// The values alone would not do: a depot whose hosts were silent would come back as a clean, low number.
// So a block also has the rest of the certificate, step by step: who was absent, and what was withheld.
//
// Take `sum by (depot) (x)` at one step a minute, on a cluster that is down for longer than its retention:
//
//	blocks    [00:00 .. 03:59] [04:00 .. 07:59]            [20:00 .. 23:59]
//	absent          h7: 02:10 .. 02:14
//	withheld                     {depot="d2"}: 05:00 .. 05:30
//	gaps    ..]                                [08:00 .. 20:00)
//
// A query of 02:00 to 06:00 names h7 and leaves out half an hour of d2. One of 09:00 is refused.
//
// What must hold:
//
//   - A block never changes, and is added only at the end. It goes only when it is older than the retention.
//   - A time that no block covers is a gap, which is not the same as a time without series. So is a step that
//     lost its samples while archiving was stuck, and one whose file no server has.
//   - No request is shown a group that the raw samples would have withheld from it. It may be shown fewer.
package archive
