package alert

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/clock"
	"vouch/internal/log/statelog"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/format"
)

const (
	// Alerts that have ended are kept for the history of ALERTS.
	keepEnded = 24 * 3600_000
	maxEnded  = 20_000

	maxEdits = 256
)

// A Record is an entry of the stream. An empty one is a barrier.
type Record struct {
	// Server, if set, is alive unless it is Leaving. Able says that it is fit to evaluate rules too.
	Server  string `json:",omitempty"`
	Able    bool   `json:",omitempty"`
	Leaving bool   `json:",omitempty"`
	// Mute says why the server's notifications do not get through, if they do not.
	Mute string `json:",omitempty"`
	// Notifies is set if the server has an Alertmanager. Receipts say what that has accepted from it.
	Notifies bool     `json:",omitempty"`
	Receipts Receipts `json:",omitempty"`
	// ReceiptsOf is as in the Outbox. Before format 7 there are none.
	ReceiptsOf map[Destination]Receipts `json:",omitempty"`
	// Labellings are those of the server that the ledger lacks.
	Labellings []string `json:",omitempty"`
	// Leaps are those of the writer's clock. They make no archived step older.
	Leaps clock.Leaps `json:",omitzero"`

	Edit        *Edit            `json:",omitempty"`
	Decisions   Decisions        `json:",omitempty"`
	Corrections []Correction     `json:",omitempty"`
	Missed      [][]Missed       `json:",omitempty"` // by their rules; since format 9
	Mismatch    *Mismatch        `json:",omitempty"`
	Addition    *Addition        `json:",omitempty"`
	Pin         *pinned.Addition `json:",omitempty"`
	Repin       *pinned.Revision `json:",omitempty"`
	Disk        *Disk            `json:",omitempty"`

	// Members are the cluster's, as the writer knows them. Settled is a Members.Changed, and says that no server can go by an earlier list.
	Members []string `json:",omitempty"`
	Settled uint64   `json:",omitempty"`
}

// An Edit changes the rule files.
type Edit struct {
	// Basis is the ledger's Edited when the edit was checked. It is void if that has moved, so a
	// copy that turns up late cannot undo a later edit, and its Terms are those of the rules that it changes.
	Basis  uint64
	Put    map[string]rule.File `json:",omitempty"`
	Remove []string             `json:",omitempty"`
	Terms  *pinned.Change       `json:",omitempty"` // nil before format 6
	// Onward says that a new interval adds no steps before the edit. It is set since format 7.
	Onward bool `json:",omitempty"`
	// Afresh says that a rule which leaves the shadow has its steps there checked no longer, so that none is listed. It is set since format 9.
	Afresh bool `json:",omitempty"`
}

// Against makes an edit ready to be written after some rules, and returns those that it leads to.
func (e *Edit) Against(before *rule.Set) *rule.Set {
	e.Onward = true
	e.Put = before.Successors(e.Put)
	return before.With(e.Put, e.Remove)
}

// An Occurrence is an alert with its rule's particulars, which may outlast the rule.
type Occurrence struct {
	Alert
	Rule     rule.ID
	Expr     string
	Interval int64
	EndedAt  int64 `json:",omitempty"`
	// ResolvedAt is the ledger's time when that step was decided, which is much later after an outage. Format 4 has none.
	ResolvedAt int64 `json:",omitempty"`
	// Missed is set if it was never an alert; see [Missed].
	Missed bool `json:",omitempty"`
}

// OccurrenceOf describes an alert that has not ended.
func OccurrenceOf(r *rule.Rule, a Alert) *Occurrence {
	return &Occurrence{Alert: a, Rule: r.ID, Expr: r.Expr, Interval: r.Group.Interval}
}

// A Ledger is the stream, applied. Its exported fields are a snapshot. What they point to is
// replaced and never changed, so a reader may keep it.
type Ledger struct {
	Position uint64
	Now      int64    // the latest time on any record, which is the cluster's and not one machine's
	Edits    []uint64 // the positions of the last few that took effect

	Files       map[string]rule.File
	States      map[rule.ID]*State
	Ended       []*Occurrence // oldest first, like Corrections
	Corrections []Correction
	Outbox      Outbox          `json:",omitzero"`
	Labellings  Labellings      `json:",omitempty"`
	Mismatch    *Mismatch       `json:",omitempty"` // the last
	Terms       pinned.Terms    `json:",omitempty"`
	Archives    pinned.Archives `json:",omitempty"`
	Servers     map[string]Server
	Began       int64 // since when there have been alerting rules, and so heartbeats
	Lost        Span  `json:",omitzero"` // the time of the last Break

	// The versions of the rule files that servers have had on their disks, oldest first, and the last of each server.
	Versions []uint64          `json:",omitempty"`
	Disks    map[string]uint64 `json:",omitempty"`

	Members Members `json:",omitzero"`

	Doubt  statelog.Doubt `json:",omitempty"` // The follower notes this, as it has no record.
	Format format.Stamp   `json:",omitempty"` // And this, the highest of its records, whose rules it goes by.

	rules      *rule.Set
	endedBytes int
}

// NewLedger returns the ledger of an empty stream.
func NewLedger() *Ledger {
	return &Ledger{States: map[rule.ID]*State{}, Servers: map[string]Server{}, rules: rule.NewSet(nil)}
}

// Clone returns a snapshot that later records do not change.
func (l *Ledger) Clone() *Ledger {
	c := *l
	c.States, c.Servers = maps.Clone(l.States), maps.Clone(l.Servers)
	c.Ended, c.Corrections = slices.Clip(l.Ended), slices.Clip(l.Corrections)
	c.Outbox.Receipts = slices.Clip(l.Outbox.Receipts)
	return &c
}

// Restored must be called on a NewLedger that a snapshot has been decoded into.
func (l *Ledger) Restored() {
	l.rules = rule.NewSet(l.Files)
	for _, e := range l.Ended {
		l.endedBytes += e.Size()
	}
}

// Edited is the position of the last edit.
func (l *Ledger) Edited() uint64 {
	if len(l.Edits) == 0 {
		return 0
	}
	return l.Edits[len(l.Edits)-1]
}

// Rules returns the current rules.
func (l *Ledger) Rules() *rule.Set { return l.rules }

// Effects are what a record did.
type Effects struct {
	Decided   int           // steps
	Lost      int           // steps
	Notify    []*Occurrence // alerts that fired, and firing ones that ended
	Corrected []Correction  // that were not known before
	Listed    int           // missed episodes

	ended []*Occurrence
}

// Apply takes in the next record.
func (l *Ledger) Apply(position uint64, logTime int64, r *Record) (e Effects) {
	l.Position = position
	l.Now = max(l.Now, logTime)
	if l.Lost.To == undated && logTime != 0 {
		l.Lost.To = l.Now
	}
	if r.Server != "" {
		l.hear(r)
		l.noteLabellings(r.Labellings)
	}
	if r.Mismatch != nil {
		l.noteMismatch(*r.Mismatch)
	}
	if r.Edit != nil && r.Edit.Basis == l.Edited() {
		before := l.rules
		l.edit(r.Edit, &e)
		l.adjustArchives(before, r.Edit.Terms != nil)
		if r.Edit.Terms != nil {
			l.Terms = l.Terms.Edit(r.Edit.Terms, position, l.Now)
		}
	}
	l.applyPinned(r, logTime)
	if r.Disk != nil {
		l.noteDisk(*r.Disk)
	}
	l.noteMembers(r)
	// Each of a rule's decisions was made on the state that the one before would lead to, and so is void if that one is.
	for i, void := 0, false; i < len(r.Decisions); i++ {
		if d := &r.Decisions[i]; !void || d.Rule != r.Decisions[i-1].Rule {
			void = !l.decide(d, &e)
		}
	}
	for _, c := range r.Corrections {
		l.correct(c, &e)
	}
	for _, episodes := range r.Missed {
		l.list(episodes, &e)
	}
	l.noteReceipts(r)
	l.trimEnded()
	return e
}

func (l *Ledger) decide(d *Decision, e *Effects) (taken bool) {
	r := l.rules.Alerting[d.Rule]
	s := l.States[d.Rule]
	if r == nil || d.After != s.Last || d.Step < s.Last {
		return false
	}
	if d.StalenessBound < s.StalenessBound { // Its next steps are old through no fault of anybody's.
		s = new(*s)
		s.Hurried = l.Now
	}
	if d.Step == s.Last {
		waiting := *s
		waiting.StalenessBound = d.StalenessBound
		l.States[d.Rule] = &waiting
		return true
	}
	present := l.Now - d.StalenessBound // A rule that waits for late producers is not behind for that.
	next, fired, ended := s.next(r, d, present, l.Position)
	l.States[d.Rule] = next
	steps := 1 + int(max(0, d.Step-r.Next(s.Last))/r.Group.Interval)
	if d.Lost {
		e.Lost += steps
	} else {
		e.Decided += steps
	}
	for _, a := range fired {
		e.Notify = append(e.Notify, OccurrenceOf(r, a))
		l.Outbox.Raised = l.Position
	}
	l.end(r, ended, d.Step, l.Now, e)
	return true
}

func (l *Ledger) end(r *rule.Rule, alerts []Alert, at, committedAt int64, e *Effects) {
	for _, a := range alerts {
		if a.Held { // It never came to page, and is to be listed.
			a.Raised = l.Position
			l.Outbox.Raised = l.Position
		}
		occurrence := OccurrenceOf(r, a)
		occurrence.EndedAt = at
		occurrence.ResolvedAt = committedAt
		l.Ended, l.endedBytes = append(l.Ended, occurrence), l.endedBytes+a.Size()
		e.ended = append(e.ended, occurrence)
		if a.Pages() {
			e.Notify = append(e.Notify, occurrence)
		}
	}
}

func (l *Ledger) edit(edit *Edit, e *Effects) {
	old, set := l.rules, l.rules.With(edit.Put, edit.Remove)
	l.rules = set
	l.Files = set.Files
	l.Edits = append(slices.Clone(l.Edits[max(0, len(l.Edits)-maxEdits+1):]), l.Position)
	if len(old.Alerting) == 0 {
		l.Began = l.Now
		l.Servers = map[string]Server{}
	}
	for _, r := range old.Rules {
		s := l.States[r.ID]
		if !r.Records && set.Alerting[r.ID] == nil {
			alerts := slices.Clone(s.Alerts)
			for i := range alerts {
				alerts[i].Raised = 0 // It is not made to last: with no rule left, a server that restarts would never resolve it.
			}
			l.end(r, alerts, max(l.Now, s.Last+1), 0, e)
			delete(l.States, r.ID)
		}
	}
	readsChanged := readersOfChanges(old, set)
	for id, r := range set.Alerting {
		was := old.Alerting[id]
		if was == nil {
			last := r.Next(l.Now-r.Group.Offset) - r.Group.Interval
			l.States[id] = &State{Last: last, Since: last}
			continue
		}
		if was == r && !readsChanged(r.Expr) {
			continue
		}
		s := *l.States[id]
		if edit.Onward { // It begins now, or at a step that the old rule still owed.
			s.Last = max(s.Last, r.Next(min(was.Next(s.Last)-1, l.Now-was.Group.Offset))-r.Group.Interval)
		}
		goesLive := edit.Afresh && was.Shadow && !r.Shadow
		if goesLive || !sameMeaning(was, r) || readsChanged(r.Expr) {
			s.Since = r.Next(s.Last) // A decision by the old expression may be on its way.
		}
		if r.Group.Interval < was.Group.Interval || r.Group.Offset < was.Group.Offset {
			s.Hurried = l.Now
		}
		l.States[id] = &s
	}
}

// readersOfChanges returns a test of whether an edit of the recording rules may have changed what an expression means.
func readersOfChanges(old, set *rule.Set) func(expr string) bool {
	byName := map[string][2][]*rule.Rule{} // before and after
	for i, s := range []*rule.Set{old, set} {
		for _, r := range recordings(s) {
			both := byName[r.Name]
			both[i] = append(both[i], r)
			byName[r.Name] = both
		}
	}
	maps.DeleteFunc(byName, func(_ string, both [2][]*rule.Rule) bool { return slices.EqualFunc(both[0], both[1], sameMeaning) })
	return set.Readers(slices.Collect(maps.Keys(byName)))
}

func recordings(s *rule.Set) []*rule.Rule {
	return slices.DeleteFunc(slices.Clone(s.Rules), func(r *rule.Rule) bool { return !r.Records })
}

func sameMeaning(a, b *rule.Rule) bool {
	return a.Name == b.Name && a.Expr == b.Expr && a.Group.Interval == b.Group.Interval && labels.Equal(a.Labels, b.Labels)
}
