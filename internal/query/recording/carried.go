package recording

import (
	"context"
	"slices"

	"vouch/internal/certificate"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// A gap can change all later steps of a cycle, long after the rosters have forgotten it. So its blocks have the steps in each reading
// that differs, and later steps carry each reading on from there. Until the readings agree again, those who were missing stay named.

// mostCarried bounds the producers that stay so.
const mostCarried = 20

// carriedAbsent returns who was missing from a cycle's pinned steps, if its readings still differ where its later steps read them.
func (s *Session) carriedAbsent(ctx context.Context, r *rulebook.Rule) (absent []certificate.Absent, _ error) {
	from, memory := int64(tile.Forever), int64(0)
	for _, member := range r.Cycle {
		from, memory = min(from, s.State.Terms[member.Term].Through()), max(memory, member.Memory())
	}
	read := tile.Span{From: from - memory, To: tile.Forever}
	for _, member := range r.Cycle {
		blocks, err := s.blocksIn(ctx, s.State.Terms[member.Term], read)
		if err != nil {
			return nil, err
		}
		for _, b := range blocks {
			for i := 0; b.readings != nil && b.ReadingsDiffer >= read.From && i < len(b.Absent) && len(absent) < mostCarried; i++ {
				if !slices.ContainsFunc(absent, func(a certificate.Absent) bool { return a.ID == b.Absent[i].ID }) {
					absent = append(absent, b.Absent[i].Absent)
				}
			}
		}
	}
	return absent, nil
}

// carriedCause is the basis of the steps that follow from pinned ones whose readings differ.
var carriedCause = tile.Note{Kind: tile.Cause, Hash: 2}

// addCarried notes on the evaluated steps of a cycle what they carry on from its pinned ones.
func (s *Session) addCarried(ctx context.Context, e *Evidence, p *part, lens Lens) error {
	if !p.rule.ReadsItself() || len(p.evaluated) == 0 {
		return nil
	}
	absent, err := s.carriedAbsent(ctx, p.rule)
	from := p.evaluated[0].From
	for _, a := range absent {
		e.Notes = append(e.Notes, tile.Noted{Note: tile.Note{Kind: tile.Absent, Absent: a}, From: from, To: tile.Forever})
	}
	if absent != nil && cycleLens(lens) != (Lens{}) {
		e.Notes = append(e.Notes, tile.Noted{Note: carriedCause, From: from, To: tile.Forever})
	}
	return err
}
