package pinned

import (
	"fmt"
	"maps"

	"github.com/cespare/xxhash/v2"
)

// An Archive is what formats 4 and 5 kept of a name: the steps of all its rules together, without their text.
// Nothing is added to one any more. Its files are those of a term, so none is rewritten.
type Archive struct {
	Retention, Interval int64
	Blocks              []Block
	// Deleted is when the name's last rule went, or 0. The steps from the last block until then were lost.
	Deleted int64 `json:",omitempty"`
}

// Through is the last step that is archived, or 0.
func (a *Archive) Through() int64 { return lastStep(a.Blocks) }

// Archives are by their names. They are replaced, never changed.
type Archives map[string]*Archive

// Expire is that of Terms.
func (all Archives) Expire(oldest func(retention int64) int64) Archives {
	for name, a := range all {
		if rest := unexpired(a.Blocks, oldest(a.Retention)); len(rest) < len(a.Blocks) {
			all = maps.Clone(all)
			all[name] = new(*a)
			all[name].Blocks = rest
		}
	}
	return all
}

// IsArchive reports whether a term stands for a part of an archive.
func (s Serial) IsArchive() bool { return s>>63 == 1 }

// Archived returns the last step that an archive has, for each name that has one.
func (all Terms) Archived() map[string]int64 {
	through := map[string]int64{}
	for serial, t := range all {
		if serial.IsArchive() {
			through[t.Name] = max(through[t.Name], t.Through())
		}
	}
	return through
}

// With returns the terms together with closed ones for some archives: one for each run of blocks that have the same step.
func (all Terms) With(archives Archives) Terms {
	if len(archives) == 0 {
		return all
	}
	both := Terms{}
	maps.Copy(both, all)
	for name, a := range archives {
		var missed []Steps // The terms of the name's later rules have them.
		for _, t := range all {
			if t.Name == name {
				missed = joined(append(missed, t.Missed...), a.Interval)
			}
		}
		last := new(Term)
		begin := func(interval int64) {
			last = &Term{Definition: Definition{Name: name, Interval: interval, Retention: a.Retention}, After: last.Until, Closed: true, Missed: missed}
			both[Serial(1<<63|xxhash.Sum64(fmt.Append(nil, last.After, name)))] = last
		}
		for _, b := range a.Blocks {
			if b.Step != last.Interval {
				begin(b.Step)
			}
			last.Blocks = append(last.Blocks, b)
			last.Until = b.To
		}
		if len(a.Blocks) > 0 && a.Deleted > last.Until {
			begin(a.Interval)
			last.Until = a.Deleted
		}
	}
	return both
}
