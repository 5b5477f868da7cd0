package alert

import (
	"maps"
	"slices"

	"vouch/internal/query/archive"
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
}

func (l *Ledger) add(add *Addition) {
	if l.rules.Recordings.Retention(add.Name) == 0 || add.Basis != l.Edited() || l.Now > add.Deadline {
		return
	}
	a, b := *l.Archives[add.Name], add.Block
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
func (l *Ledger) adjustArchives() {
	for _, name := range l.rules.Recordings.Retained() {
		if l.Archives[name] == nil {
			l.setArchive(name, archive.Archive{})
		}
	}
	for name, old := range l.Archives {
		a, rules := *old, l.rules.Recordings
		if rules.Has(name) {
			a.Interval = rules.Interval(name)
		}
		if retention := rules.Retention(name); retention > 0 {
			a.Retention = retention
		}
		l.setArchive(name, a)
	}
}

func (l *Ledger) expireArchives() {
	for name, a := range l.Archives {
		if blocks := a.Unexpired(l.Now); len(blocks) < len(a.Blocks) {
			l.setArchive(name, archive.Archive{Retention: a.Retention, Interval: a.Interval, Blocks: blocks})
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
