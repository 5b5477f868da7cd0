package alert

import (
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/recording/pinned"
	"vouch/internal/ruler/rule"
)

// Pinned returns the terms of the recording rules, with those that stand for archives.
func (l *Ledger) Pinned() pinned.Terms { return l.Terms.With(l.Archives) }

// applyPinned takes what a record has for the terms, but for an edit.
func (l *Ledger) applyPinned(r *Record, logTime int64) {
	if r.Pin != nil {
		l.Terms = l.Terms.Add(r.Pin, l.Now)
	}
	if r.Repin != nil {
		l.Terms = l.Terms.Revise(r.Repin, l.Position)
	}
	if r.Addition != nil {
		l.addToArchive(r.Addition)
	}
	// The ledger's own time may have made a leap that this writer has yet to hear of.
	oldest := func(retention int64) int64 {
		leapt := r.Leaps.Within(time.Duration(retention)*time.Millisecond, time.Duration(logTime)*time.Millisecond)
		return logTime - leapt.Milliseconds() - retention
	}
	l.Terms, l.Archives = l.Terms.Expire(oldest), l.Archives.Expire(oldest)
}

// The rest is for the archives of formats 4 and 5, whose records may still be in the log.

// An Addition is a block for a recorded name's archive. None is written any more.
type Addition struct {
	Name     string
	After    int64  // the archive's last step
	Basis    uint64 // the ledger's Edited
	Deadline int64
	Block    pinned.Block
	Replaces string `json:",omitempty"` // the file whose steps it has taken over, if any
}

func (l *Ledger) addToArchive(add *Addition) {
	if l.Archives[add.Name] == nil || l.rules.Retention(add.Name) == 0 || add.Basis != l.Edited() || l.Now > add.Deadline {
		return
	}
	a := *l.Archives[add.Name]
	b := add.Block
	a.Blocks = slices.Clone(a.Blocks)
	last := len(a.Blocks) - 1
	replaced := slices.IndexFunc(a.Blocks, func(old pinned.Block) bool { return old.File == add.Replaces })
	switch {
	case replaced >= 0 && (replaced == last || b.To == a.Blocks[replaced].To):
		a.Blocks[replaced] = b
	case add.Replaces != "" || add.After != a.Through() || b.To <= add.After:
		return
	case last >= 0 && b.From == a.Blocks[last].From: // Its file has taken over the last one's steps.
		a.Blocks[last] = b
	default:
		a.Blocks = append(a.Blocks, b)
	}
	l.setArchive(add.Name, a)
}

// adjustArchives follows an edit. An archive whose rule or setting has gone stays until it expires.
func (l *Ledger) adjustArchives(before *rule.Set, hasTerms bool) {
	for name := range l.rules.Recording {
		if !hasTerms && l.Archives[name] == nil && l.rules.Retention(name) > 0 {
			l.setArchive(name, pinned.Archive{})
		}
	}
	for name, old := range l.Archives {
		a := *old
		if rules := l.rules.Recording[name]; rules != nil {
			a.Interval = rules[0].Group.Interval
			a.Deleted = 0
		} else if !hasTerms && before.Recording[name] != nil {
			a.Deleted = l.Now
		}
		if retention := l.rules.Retention(name); retention > a.Retention || lowered(before, l.rules, name, a.Retention) {
			a.Retention = retention
		}
		l.setArchive(name, a)
	}
}

// lowered reports whether an edit has shortened the retention of a rule that had the archive's. That a namesake
// has a shorter one is no reason to drop the steps of a rule that has gone.
func lowered(before, after *rule.Set, name string, retention int64) bool {
	return slices.ContainsFunc(before.Recording[name], func(was *rule.Rule) bool {
		return was.Retention >= retention && slices.ContainsFunc(after.Recording[name], func(r *rule.Rule) bool {
			isSame := r.File == was.File && r.Group.Name == was.Group.Name && labels.Equal(r.Labels, was.Labels)
			return isSame && 0 < r.Retention && r.Retention < was.Retention
		})
	})
}

func (l *Ledger) setArchive(name string, a pinned.Archive) {
	all := pinned.Archives{}
	maps.Copy(all, l.Archives)
	all[name] = &a
	if len(a.Blocks) == 0 && l.rules.Retention(name) == 0 {
		delete(all, name)
	}
	l.Archives = all
}
