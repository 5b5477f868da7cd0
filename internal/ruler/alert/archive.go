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
	Block archive.Block
}

func (l *Ledger) add(a *Addition) {
	old, retention := l.Archives[a.Name], l.rules.Recordings.Retention(a.Name)
	if a.Basis != l.Edited() || a.After != old.Through() || a.Block.From <= a.After || retention == 0 {
		return
	}
	var blocks []archive.Block
	if old != nil {
		blocks = slices.Clip(old.Blocks)
	}
	l.setArchive(a.Name, archive.Archive{Retention: retention, Interval: l.rules.Recordings.Interval(a.Name), Blocks: append(blocks, a.Block)})
}

// adjustArchives follows an edit. An archive whose rule or setting has gone stays until it expires,
// so that a file which was deleted by mistake costs nothing.
func (l *Ledger) adjustArchives() {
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
	if len(a.Blocks) == 0 {
		delete(all, name)
	}
	l.Archives = all
}
