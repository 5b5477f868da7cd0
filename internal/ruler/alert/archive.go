package alert

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/clock"
	"vouch/internal/query/archive"
	"vouch/internal/ruler/rule"
)

// An Addition is a block for the end of a recorded name's archive.
type Addition struct {
	Name string
	// It is void unless After is the archive's last step, and Basis the ledger's Edited. So the first of
	// several servers wins, and none can add steps by a rule that has been edited since.
	After int64
	Basis uint64
	// It is also void after its file's deadline, by which servers may have deleted that.
	Deadline int64
	Block    archive.Block
	// Replaces is the file whose steps it has taken over, if any, which need not be the last. It is void unless that is still there.
	Replaces string `json:",omitempty"`
	// Watched is the archive's, as far as the writer has got.
	Watched []uint64 `json:",omitempty"`
}

// A Revision says that samples have come for a name's archived steps, or that those have been evaluated again.
type Revision struct {
	Name    string
	From    int64    `json:",omitempty"`
	Watched []uint64 `json:",omitempty"`
	// Done is the archive's RevisedAt when the work began. It is void if more samples have been reported since.
	Done uint64 `json:",omitempty"`
}

func (l *Ledger) revise(v *Revision) {
	if l.Archives[v.Name] == nil {
		return
	}
	a := *l.Archives[v.Name]
	if v.From != 0 {
		a.Revised, a.RevisedAt, a.Watched = min(cmp.Or(a.Revised, v.From), v.From), l.Position, v.Watched
	} else if v.Done == a.RevisedAt {
		a.Revised = 0
	}
	l.setArchive(v.Name, a)
}

func (l *Ledger) add(add *Addition, mended bool) {
	if l.rules.Recordings.Retention(add.Name) == 0 || add.Basis != l.Edited() || l.Now > add.Deadline {
		return
	}
	a, b := *l.Archives[add.Name], add.Block
	if mended { // The rules may be from before that format.
		a.Interval, a.Mixed = l.rules.Recordings.Interval(add.Name, true)
		a.Watched = add.Watched
	}
	if add.Replaces != "" && mended {
		if i := slices.IndexFunc(a.Blocks, func(old archive.Block) bool { return old.File == add.Replaces }); i >= 0 && (b.To == a.Blocks[i].To || i == len(a.Blocks)-1) {
			a.Blocks = slices.Clone(a.Blocks)
			a.Blocks[i] = b
			l.setArchive(add.Name, a)
		}
		return
	}
	if add.After != a.Through() || b.To <= add.After {
		return
	}
	if n := len(a.Blocks) - 1; n >= 0 && b.From == a.Blocks[n].From { // Its file has taken over the last one's steps.
		a.Blocks = a.Blocks[:n]
	}
	a.Blocks = append(slices.Clip(a.Blocks), b)
	l.setArchive(add.Name, a)
}

// adjustArchives follows an edit. An archive whose rule or setting has gone stays until it expires,
// so that a file which was deleted by mistake costs nothing.
func (l *Ledger) adjustArchives(before *rule.Set, mended bool) {
	for _, name := range l.rules.Recordings.Retained() {
		if l.Archives[name] == nil {
			l.setArchive(name, archive.Archive{})
		}
	}
	for name, old := range l.Archives {
		a, rules := *old, l.rules.Recordings
		if rules.Has(name) {
			a.Interval, a.Mixed = rules.Interval(name, mended)
			a.Deleted = 0
		} else if mended && before.Recordings.Has(name) {
			a.Deleted = l.Now
		}
		if retention := rules.Retention(name); retention > a.Retention || retention > 0 && (!mended || lowered(before, l.rules, name, a.Retention)) {
			a.Retention = retention
		}
		l.setArchive(name, a)
	}
}

// lowered reports whether an edit has shortened the retention of a rule that had the archive's. That a namesake
// has a shorter one is no reason to drop the steps of a rule that has gone.
func lowered(before, after *rule.Set, name string, retention int64) bool {
	return slices.ContainsFunc(recordings(before), func(was *rule.Rule) bool {
		return was.Name == name && was.Retention >= retention && slices.ContainsFunc(recordings(after), func(r *rule.Rule) bool {
			return r.Name == name && r.File == was.File && r.Group.Name == was.Group.Name && labels.Equal(r.Labels, was.Labels) &&
				0 < r.Retention && r.Retention < was.Retention
		})
	})
}

func (l *Ledger) expireArchives(now int64, leaps clock.Leaps) {
	for name, a := range l.Archives {
		leapt := leaps.Within(time.Duration(a.Retention)*time.Millisecond, time.Duration(now)*time.Millisecond)
		if blocks := a.Unexpired(now - leapt.Milliseconds()); len(blocks) < len(a.Blocks) {
			rest := *a
			rest.Blocks = blocks
			l.setArchive(name, rest)
		}
	}
}

func (l *Ledger) setArchive(name string, a archive.Archive) {
	all := archive.Set{}
	maps.Copy(all, l.Archives)
	all[name] = &a
	if len(a.Blocks) == 0 && l.rules.Recordings.Retention(name) == 0 {
		delete(all, name)
	}
	l.Archives = all
}
