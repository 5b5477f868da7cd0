package query

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/query/paging"
	"vouch/internal/query/recording/tile"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

// A selection's samples leave the cluster by a stream, and what they lack by a list of gaps.

// Source is Samples for a reader that takes them a page at a time. The context's meter may be closed before that begins.
func (s *Selection) Source(ctx context.Context, matchers []*labels.Matcher, start, end int64) (paging.Source, error) {
	a := s.fixed
	saved, over, err := a.layers(ctx, matchers, start, end, s)
	return paging.Source{
		Selector: matchers, Start: start, End: end, Saved: saved, Over: over,
		Metered: a.Metered, PageBytes: min(paging.MostBytes, a.room.Bytes/16),
		Count: func(ctx context.Context, matchers []*labels.Matcher) (int64, int64) {
			return s.count(ctx, matchers, start, end)
		},
		Confirm: func(ctx context.Context) error {
			shards, err := a.shardsOf(ctx, nil, [][]*labels.Matcher{matchers})
			for i, now := range shards {
				if a.shards[i] != shard.Omitted && now.Roster().DeletedIn(batch.Span{From: start - 1, To: end}, []rosterview.Selector{rosterview.NewSelector(matchers)}, a.cut.Positions[i]) {
					return rosterview.ErrExpired
				}
			}
			return err
		},
	}, err
}

// count guesses how many series match, and adds up how long they have samples for. Shards are alike, so those that are here stand for the rest.
func (s *Selection) count(ctx context.Context, matchers []*labels.Matcher, start, end int64) (series, alive int64) {
	var needed, counted int64
	need := needOf([][]*labels.Matcher{matchers}, s.fixed.cfg.ProducerLabel)
	for i, r := range s.fixed.shards {
		if !need.Includes(i, len(s.fixed.shards)) {
			continue
		}
		needed++
		if here, ok := r.(*shard.Shard); ok && here.CountSeries(ctx) != nil {
			own, ownAlive := here.CountSeries(ctx)(matchers, start, end)
			series, alive, counted = series+own, alive+ownAlive, counted+1
		}
	}
	return series * needed / max(1, counted), alive / max(1, counted) * needed
}

// Gaps is like Certify, but says when each thing is lacking, and also names the producers that have ended or retired since.
func (s *Selection) Gaps(ctx context.Context, matchers []*labels.Matcher, start, end int64, o Options) (apiv1.Gaps, error) {
	found := apiv1.Gaps{Cut: s.token, Taken: s.fixed.cut.Taken}
	var whole int64
	c, leftOut, err := s.survey(ctx, matchers, start, end, o, func(a *attempt, start, end int64) {
		whole = a.narrowToAllOf(start, end)
		found.Gaps = a.gapsIn(start, end)
		found.Earliest, found.KeptFrom = min(a.gaps().Earliest(), found.Taken), a.gaps().KeptFrom()
		if a.rules != nil { // An archive outlives the samples.
			found.Earliest = min(found.Earliest, a.rules.Terms.First())
		}
	})
	for _, l := range leftOut {
		if l.IsSureCopy {
			found.Copies++
		} else {
			found.Gaps = append(found.Gaps, l.Gap)
		}
	}
	found.Watermark = min(whole, int64(math.Round(c.Watermark*1000)))
	return found, err
}

// narrowToAllOf is narrow and then spareLater, for a range that is read for itself. As the window of a step at its end, it would not concern those that had ended by then.
func (a *attempt) narrowToAllOf(start, end int64) (whole int64) {
	if rule := a.coverageRule(); rule != nil {
		windows, first := a.windows(rule, a.grid)
		a.completeness.Narrow(windows, first-(end-start))
	}
	a.narrowed, a.evidence.Missing = true, a.completeness.Count()
	return a.spareLater()
}

// gapsIn lists those of the attempt's range.
func (a *attempt) gapsIn(start, end int64) []apiv1.Gap {
	all := []apiv1.Gap{}
	add := func(entry certificate.Absent, from, to int64) {
		all = append(all, apiv1.Gap{From: min(max(from, start), end), To: min(max(to, start), end), Producer: entry.ID, State: entry.State, Labels: entry.Labels})
	}
	for p := range a.completeness.Absent {
		inRange := slices.DeleteFunc(slices.Clone(p.Missing), func(m rosterview.Missing) bool { return timeOf(m).From >= end || timeOf(m).To < start })
		if len(inRange) == 0 { // It lacks a sample that was due just before the end, or one that a rule reads.
			inRange = p.Missing
		}
		for _, m := range inRange {
			if m.Of != nil && m.Of.Reason == absence.Unordered {
				continue
			}
			one := p
			one.Missing = []rosterview.Missing{m}
			if m.Of != nil { // What the producer is now says nothing of that time.
				one.State = rosterview.Live
			}
			add(a.entryFor(one), timeOf(m).From+1, timeOf(m).To)
		}
	}
	a.warnOfLoss()
	lost := a.answer.Warnings
	if a.viewed != nil {
		lost = slices.Concat(lost, a.viewed.LostSteps())
		for _, n := range a.viewed.Notes {
			if n.Kind == tile.Absent {
				add(a.pinnedEntryFor(n.Absent), n.From, n.To)
			}
		}
	}
	for _, text := range lost {
		all = append(all, apiv1.Gap{From: start, To: end, Why: strings.TrimSuffix(strings.TrimPrefix(text, "Vouch: "), ".")})
	}
	return all
}

// timeOf returns all of the time for which something is missing, also where that no longer counts against coverage.
func timeOf(m rosterview.Missing) batch.Span {
	if m.Of == nil {
		return batch.Span{From: m.From, To: batch.Forever}
	}
	return m.Of.Span
}
