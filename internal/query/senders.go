package query

import "vouch/internal/promql/engine"

// The roster knows what the published series lack, and not what each sender does. So a query on __sender__ is never clean.

// showAllSent withholds nothing from a query that reads only senders' own samples. It is for looking at what other answers leave out.
func (a *question) showAllSent() {
	if a.query.bySender >= len(a.query.selectors) {
		a.req.MinCoverage = 0
	}
}

func (a *attempt) warnOfSenders() {
	if a.query.bySender > 0 {
		a.answer.Warnings = append(a.answer.Warnings, "Vouch: a selector on "+engine.SenderLabel+" shows what each sender has sent; a scrape may count twice, and a sender's gap is not named if another has filled it.")
	}
}
