package results

import (
	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
)

// Steps returns those at which it leaves out anything, and those between.
func (w Withholding) Steps() certificate.Run {
	all := certificate.NoSteps
	for _, one := range w {
		all = all.With(certificate.Run{First: one.From, Last: one.To})
	}
	return all
}

// NoteListed says that it is what a certificate lists.
func (w Withholding) NoteListed(d *certificate.Delivery) {
	d.Listed, d.Wholly = w.Steps(), nil
	for _, one := range w {
		if isOfAll := len(one.Pattern) == 0 && !one.Bare && one.Shard == (coverage.Shard{}); isOfAll {
			d.Wholly = append(d.Wholly, certificate.Run{First: one.From, Last: one.To})
		}
	}
}

// NoteValued says that an answer has been given the values of those of g's steps that are among some others.
func NoteValued(d *certificate.Delivery, g, among engine.Grid) {
	d.Noted, d.Valued = true, certificate.Run{First: max(g.Start, among.Start), Last: min(g.End, among.End)}
}
