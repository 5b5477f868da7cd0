// Package lane keeps all that one sender has said of one producer, and judges from that alone which of its samples are due,
// missing or no longer to be expected. It has no clock but the log's.
//
// # The problem
//
// Several senders may have the same series: a pair of Prometheus servers, two collectors during a move, an import. Each has
// an interval, a delay and failures of its own. If their samples were merged as they arrive, one's stale marker would end the
// series for all, and their times would make an interval that nobody keeps. So each has a Lane, and nothing that one says
// is ever taken for another's. The roster adds the lanes up.
//
// # Each series is judged on its own
//
// A collector says how far it is complete, by sealing. Remote write says nothing: one host's series come through several
// queues, and any of them can stall alone. So a lane learns every series' usual interval and usual delay:
//
//	expected ──10 s past due──► overdue ──5 min, if the rest carries on──► ended
//	   │  ▲                        │                                         ▲
//	   │  └──── it catches up ─────┘                                         │
//	   └── stale marker ──► did that scrape fail? ── no ─────────────────────┤
//	                              └─ yes ──► failing ── the target recovers ─┘
//
// A lane is complete up to just short of the first sample that an expected series has yet to send. Say x comes every 15 s
// and y with it, and x's queue stalls after 1:00:
//
//	1:00  x and y arrive        complete up to 1:14
//	1:15  only y                still 1:14, so queries wait
//	1:25                        x is overdue: {x, from 1:14, open}. Complete up to 1:29, by y
//	2:00  x is back with 2:00   {x, 1:14 to 2:00, Gap}
//	2:05  x's 1:15 turns up     {x, 1:29 to 2:00, Gap}
//
// An Intake takes one batch, and touches only the series in it. A review goes through all of a lane's series. It follows
// anything eventful at once, and otherwise only once enough samples have come to move the seal; see review.go.
//
// # What must hold
//
//  1. A lane's intervals and absences come from its own sender's samples. Of the others it knows only what is in Common.
//  2. No sample that was due is missing up to where the lane is complete, unless an absence covers it.
//  3. Between a series' first sample and its end, the lane has every scrape that is in no absence and no time away.
//
// All times are Unix milliseconds. Series go by their producer's columns.
package lane
