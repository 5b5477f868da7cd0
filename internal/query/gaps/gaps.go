// Package gaps knows the times that whole shards lack, for which no producer can be named: what was lost, and what is beyond the retention.
package gaps

import (
	"fmt"
	"slices"
	"time"

	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// Shards are those of one request. The functions are as in query.Config, and may be nil.
type Shards struct {
	Readers      []shard.Reader
	Now          int64
	KnownHorizon func() int64
	LostEarlier  func(shard int) []batch.Span
	Retention    func() time.Duration
	Unwitnessed  func() int64
}

// Lost yields each shard with the times that a restore or a recovery may have taken from it.
func (all Shards) Lost(yield func(int, batch.Span) bool) {
	for i, s := range all.Readers {
		spans := s.Roster().Lost()
		if all.LostEarlier != nil && s != shard.Omitted {
			for _, span := range all.LostEarlier(i) {
				if !slices.Contains(spans, span) {
					spans = append(slices.Clip(spans), span)
				}
			}
		}
		for _, span := range spans {
			if !yield(i, span) {
				return
			}
		}
	}
}

// LossWarning is "" unless a query reads some time that may have been lost.
func (all Shards) LossWarning(reads func(batch.Span) bool) string {
	read := batch.Span{From: batch.Forever, To: batch.Never}
	note := func(span batch.Span) {
		if reads(span) {
			read = batch.Span{From: min(read.From, span.From), To: max(read.To, span.To)}
		}
	}
	for _, span := range all.Lost {
		note(span)
	}
	for _, s := range all.Readers {
		for _, span := range s.Roster().Doubted() {
			note(span)
		}
	}
	if read.From >= read.To {
		return all.foundingWarning(reads)
	}
	when := "before " + timeText(min(read.To, all.Now))
	if read.From > 0 {
		when = "between " + timeText(read.From) + " and " + timeText(min(read.To, all.Now))
	}
	return fmt.Sprintf("Vouch: a restore, a recovery or a failure of disks may have lost samples from %s, which the query reads, so whole series may be missing from those points.", when)
}

func (all Shards) foundingWarning(reads func(batch.Span) bool) string {
	if all.Unwitnessed == nil {
		return ""
	}
	founded := all.Unwitnessed()
	if founded == 0 || !reads(batch.Span{From: batch.Never, To: founded}) || all.Earliest() != batch.Forever {
		return ""
	}
	return fmt.Sprintf("Vouch: the query reads from before %s, when this cluster was founded on empty folders. No collector or gateway has reached it yet, so it cannot tell whether there were samples before.", timeText(founded))
}

// Horizon is the time before which some shard may have dropped samples, or zero.
func (all Shards) Horizon() (latest int64) {
	if all.KnownHorizon != nil {
		return all.KnownHorizon()
	}
	for _, s := range all.Readers {
		latest = max(latest, s.Status().Horizon)
	}
	return latest
}

// Earliest is the time of the first sample that any has had.
func (all Shards) Earliest() int64 {
	earliest := batch.Forever
	for _, s := range all.Readers {
		earliest = min(earliest, s.Roster().Earliest())
	}
	return earliest
}

// RetentionWarning is "" unless a query reads from before the retention. wereDropped is false of what an import has left out.
func (all Shards) RetentionWarning(readsBefore func(int64) bool) (_ string, wereDropped bool) {
	horizon := all.Horizon()
	if horizon > 0 && readsBefore(horizon) {
		return beyondRetention(horizon), true
	} else if cut := all.importCut(); cut > horizon && readsBefore(cut) {
		return beyondRetention(cut), false
	} else if horizon <= 0 {
		return all.oldImportWarning(readsBefore), false
	}
	return "", false
}

// KeptFrom is the time before which the retention has dropped samples, or an import has left them out for it. It is zero if neither has.
func (all Shards) KeptFrom() int64 { return max(all.Horizon(), all.importCut(), 0) }

// importCut is the time before which an import has left history out for the retention, or zero.
func (all Shards) importCut() (latest int64) {
	for _, s := range all.Readers {
		latest = max(latest, s.Roster().ImportCut())
	}
	return latest
}

// oldImportWarning is for an importer before 0.4, which did not state its cut. It covers the history that was left out for the retention, until the first samples are dropped
// and the horizon covers it. The sign is that the shards' samples begin at the retention's edge, or before.
func (all Shards) oldImportWarning(readsBefore func(int64) bool) string {
	if all.Retention == nil {
		return ""
	}
	kept := all.Retention()
	edge := all.Now - (kept - batch.ImportMargin).Milliseconds()
	if kept <= batch.ImportMargin || !readsBefore(edge) {
		return ""
	}
	oldest := all.Earliest()
	wait := min(time.Hour, kept/24).Milliseconds() // for a slow target's first sample
	if whole := min(oldest, edge); oldest <= edge+wait && readsBefore(whole) {
		return beyondRetention(whole)
	}
	return ""
}

func beyondRetention(t int64) string {
	return fmt.Sprintf("Vouch: the query reads from before %s, which is beyond the retention, so points that need those samples may be missing or wrong.", timeText(t))
}

func timeText(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
