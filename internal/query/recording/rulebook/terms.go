package rulebook

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/recording/pinned"
)

// ChangeOf returns what an edit does to the terms. before is the book of those terms, and after has the new rules.
// A rule that reads itself, and has no retention, gets one of usual.
func ChangeOf(terms pinned.Terms, before, after *Book, usual int64) *pinned.Change {
	e := edit{
		Change: &pinned.Change{End: map[pinned.Serial][]pinned.Definition{}, Retention: map[pinned.Serial]int64{}},
		terms:  terms, before: before, after: after, byName: map[string][]pinned.Serial{}, usual: usual,
	}
	serials := slices.Sorted(maps.Keys(terms))
	for _, serial := range serials {
		e.byName[terms[serial].Name] = append(e.byName[terms[serial].Name], serial)
	}
	goesOn := map[*node]bool{}
	for _, serial := range serials {
		t := terms[serial]
		was, is := before.loaded[t.ID()], after.loaded[t.ID()]
		switch {
		case t.Until != 0:
		case was == nil:
			e.End[serial] = nil
		case is != nil && is.meaning == was.meaning:
			goesOn[is] = true
			e.retain(serial, is)
		case !t.HasPast(): // It has just been loaded, or cannot be pinned. So it goes like any other rule.
			e.End[serial], e.Retention[serial] = nil, 0
		default:
			e.End[serial] = was.text()
		}
	}
	for _, n := range slices.SortedFunc(maps.Values(after.loaded), byOrder) {
		if !goesOn[n] {
			e.begin(n)
		}
	}
	return e.Change
}

type edit struct {
	*pinned.Change
	terms         pinned.Terms
	before, after *Book
	byName        map[string][]pinned.Serial
	usual         int64
}

func (e *edit) retentionOf(n *node) int64 {
	if n.Retention == 0 && n.rule.ReadsItself() {
		return e.usual
	}
	return n.Retention
}

// retain gives a rule's new retention to its term, and to its earlier versions. A rule that loses its retention keeps
// what is pinned until that expires, so that a label which was deleted by mistake costs nothing.
func (e *edit) retain(serial pinned.Serial, n *node) {
	retention := e.retentionOf(n)
	if was := e.terms[serial].Retention; retention == was || n.Retention == 0 && retention < was {
		return
	}
	if t := e.terms[serial]; retention > t.Retention || t.ID() == n.ID() || ownsAll(&n.Definition, &t.Definition) {
		e.Retention[serial] = retention
	}
	alike := slices.DeleteFunc(slices.Clone(e.byName[n.Name]), func(other pinned.Serial) bool {
		t := e.terms[other]
		return t.Sent != n.Sent || !n.isLabelledAs(t) || !t.HasPast() || !haveOneOwner(&t.Definition, &n.Definition)
	})
	own := e.earlierVersions(serial, alike)
	for _, other := range alike {
		if retention > e.terms[other].Retention || slices.Contains(own, other) && ownsAll(&n.Definition, &e.terms[other].Definition) {
			e.Retention[other] = retention
		}
	}
}

// earlierVersions returns those of some terms that a term has surely succeeded. The rest may be of another rule with the same name and labels.
func (e *edit) earlierVersions(serial pinned.Serial, among []pinned.Serial) (found []pinned.Serial) {
	for {
		ended := slices.DeleteFunc(slices.Clone(among), func(other pinned.Serial) bool {
			t, until := e.terms[serial], e.terms[other].Until
			return other >= serial || until != t.Began || until != t.After
		})
		if len(ended) != 1 {
			return found
		}
		serial = ended[0]
		found = append(found, serial)
	}
}

// begin is for a rule that is new or changed. It has no step at a time that a rule before it has, unless their labels set them apart.
func (e *edit) begin(n *node) {
	b := pinned.Beginning{Definition: n.Definition}
	b.Retention = e.retentionOf(n)
	was := e.before.loaded[n.ID()]
	unchanged := was != nil && was.meaning == n.meaning
	var last pinned.Serial
	for _, serial := range e.byName[n.Name] {
		t := e.terms[serial]
		_, ends := e.End[serial]
		switch {
		case unchanged || t.Sent != n.Sent || !ends && t.Until == 0:
		case areApart(&t.Definition, &n.Definition), !haveOneOwner(&t.Definition, &n.Definition) && (t.Sent || e.standsBeside(n, serial)):
		case ends && differ(t.Labels, n.Labels) && e.hasSuccessor(t):
		case ends && t.HasPast():
			b.Succeeds = true
			if n.isLabelledAs(t) {
				e.retain(serial, n)
			}
		case t.Until > b.After && !differ(t.Labels, n.Labels):
			b.After = t.Until
			last = serial
		}
	}
	if last != 0 && !b.Succeeds && n.isBack(e.terms[last]) {
		e.Resume = append(e.Resume, last)
		e.retain(last, n)
	} else if b.Retention > 0 || b.After > 0 || b.Succeeds {
		e.Begin = append(e.Begin, b)
	}
}

// standsBeside reports whether a rule has not taken over another owner's term: that owner still has the name, or both had steps at the same time.
func (e *edit) standsBeside(n *node, serial pinned.Serial) bool {
	t := e.terms[serial]
	has := func(b *Book, owner *pinned.Definition, is func(*node) bool) bool {
		same := b.index.byName[t.Name]
		return same != nil && slices.ContainsFunc(same.all, func(o *node) bool { return o.written() && haveOneOwner(&o.Definition, owner) && is(o) })
	}
	if has(e.before, &n.Definition, func(o *node) bool { return o.serial == serial }) { // An old term does not name its team.
		return false
	}
	return has(e.after, &t.Definition, func(o *node) bool { return !differ(o.Labels, t.Labels) }) ||
		has(e.before, &n.Definition, func(o *node) bool { return labels.Equal(o.Labels, n.Labels) && o.rule.Steps.From <= t.Until })
}

// hasSuccessor reports whether a rule with a term's name and labels is loaded after the edit.
func (e *edit) hasSuccessor(t *pinned.Term) bool {
	same := e.after.index.byName[t.Name]
	return same != nil && slices.ContainsFunc(same.all, func(n *node) bool { return n.written() && labels.Equal(n.Labels, t.Labels) })
}

// isBack reports whether a term that has ended was of this very rule.
func (n *node) isBack(t *pinned.Term) bool {
	sameID := func(a, b pinned.Definition) bool { return a.ID() == b.ID() }
	return t.ID() == n.ID() && slices.EqualFunc(t.Rules, n.text(), sameID)
}

// isLabelledAs allows for the labels that a team's selector gives its rules, which come and go as that changes.
func (n *node) isLabelledAs(t *pinned.Term) bool {
	return labels.Equal(t.Labels, n.Labels) || t.Within != n.Within && haveOneOwner(&t.Definition, &n.Definition) && !differ(t.Labels, n.Labels)
}

// differ reports whether two sets of labels have different values for one.
func differ(a, b labels.Labels) (differs bool) {
	a.Range(func(l labels.Label) { differs = differs || b.Has(l.Name) && b.Get(l.Name) != l.Value })
	return differs
}

// text returns the rule and the loaded ones that it reads, in their order.
func (n *node) text() (all []pinned.Definition) {
	found := []*node{n}
	seen := map[*node]bool{n: true}
	for i := 0; i < len(found); i++ {
		for input := range found[i].inputs {
			if !seen[input] && input.written() {
				found = append(found, input)
				seen[input] = true
			}
		}
	}
	slices.SortFunc(found, byOrder)
	for _, each := range found {
		all = append(all, each.Definition)
	}
	return all
}
