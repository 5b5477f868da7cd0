package query

import (
	"cmp"

	"vouch/internal/query/recall"
	"vouch/internal/sched/exact"
)

// A recallPayer is an attempt as package recall sees it.
type recallPayer struct{ *attempt }

// Claim comes before each read, which may be of another server.
func (p recallPayer) Claim(work int64) exact.Claim {
	p.beforeWaiting()
	return p.claim(work)
}

func (p recallPayer) Keep(bytes int64) bool { return p.cache.grow(p.query, bytes) }
func (p recallPayer) Fail(err error)        { p.unpaid = cmp.Or(p.unpaid, p.expired(err)) }
func (p recallPayer) HasFailed() bool       { return p.unpaid != nil }

func (a *attempt) recaller() *recall.Recaller {
	return &recall.Recaller{Payer: recallPayer{a}, Context: &a.metered, Report: a.completeness, Shards: a.shards, Cut: a.cut.Positions,
		Scopes: a.query.Scopes(len(a.shards)), Known: &a.query.slices, ProducerLabel: a.cfg.ProducerLabel, Most: a.cfg.MostRecalled, GaveUp: &a.unrecalled}
}

func (a *attempt) warnOfForgotten() {
	if a.unrecalled && len(a.withheld) > 0 {
		a.answer.Warnings = append(a.answer.Warnings, "Vouch: too many series have ended since for all to be looked up, so old points at which a producer was missing "+
			"may be withheld though enough others were there; ask for a shorter range or fewer series, or with min_coverage=0.")
	}
}
