package rulebook

import (
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/recording/pinned"
)

// A history is some edits, between which each retained rule has had steps pinned.
type history struct {
	rules []pinned.Definition
	terms pinned.Terms
	now   int64
}

func (h *history) book() *Book {
	return New(Contents{Rules: h.rules, Terms: h.terms, Edited: h.now, Volatile: func([]*labels.Matcher) bool { return false }}, nil)
}

func (h *history) edit(rules ...pinned.Definition) {
	before := h.book()
	h.rules, h.now = rules, h.now+1000
	h.terms = h.terms.Edit(ChangeOf(h.terms, before, h.book(), 1), uint64(h.now), h.now)
	for serial, t := range h.terms {
		if t.Until == 0 && t.Retention > 0 {
			h.terms = h.terms.Add(&pinned.Addition{Term: serial, Deadline: h.now, Block: pinned.Block{File: "f", From: h.now + 100, To: h.now + 900}}, h.now)
		}
	}
}

func ruleOf(within, expr string, retention int64) pinned.Definition {
	return pinned.Definition{Name: "r", Expr: expr + within, Interval: 100, Retention: retention, Within: within}
}

func (h *history) wantRetention(t *testing.T, within string, want int64) {
	t.Helper()
	var got []int64
	for _, term := range h.terms {
		if term.Within == within {
			got = append(got, term.Retention)
		}
	}
	if !slices.Equal(slices.Compact(slices.Clone(got)), []int64{want}) {
		t.Errorf("the terms of %s are kept for %v, want %d", within, got, want)
	}
}

const teamA, teamB, teamAB, teamAC = `{ns="a"}`, `{ns="b"}`, `{ns=~"a|b"}`, `{ns=~"a|c"}`

func TestATeamShortensNoArchiveThatHasAnothersSeries(t *testing.T) {
	for _, atTheSplit := range []int64{400, 3} {
		var h history
		h.edit(ruleOf(teamA, "x", 400))
		h.edit(ruleOf(teamAB, "x", 400))
		h.edit(ruleOf(teamAC, "x", atTheSplit))
		h.edit(ruleOf(teamAC, "x", 3), ruleOf(teamB, "x", 400))
		h.wantRetention(t, teamAB, 400)
		h.wantRetention(t, teamAC, 3)
		h.wantRetention(t, teamA, 3)
	}
}

func TestAnEditOfASharedInputGivesATeamsArchiveNoShorterRetention(t *testing.T) {
	var h history
	for _, expr := range []string{"y", "z"} {
		h.edit(pinned.Definition{Name: "x", Expr: expr, Interval: 100}, ruleOf("", "x", 30), ruleOf(teamA, "x", 400))
	}
	h.wantRetention(t, teamA, 400)
	h.wantRetention(t, "", 30)
}

func TestATeamsPastTakesNoneFromTheClustersRuleBesideIt(t *testing.T) {
	archived, edited, plain := ruleOf(teamA, "x", 400), ruleOf(teamA, "y", 400), ruleOf("", "x", 0)
	for name, c := range map[string]struct {
		edits [][]pinned.Definition
		from  int64
	}{
		"the team has edited its own":   {[][]pinned.Definition{{plain, archived}, {plain, edited}}, 1},
		"it has deleted it":             {[][]pinned.Definition{{plain, archived}, {plain}}, 1},
		"the cluster's is new":          {[][]pinned.Definition{{archived}, {edited}}, 1},
		"the cluster takes it over":     {[][]pinned.Definition{{archived}, {}}, 2001},
		"the cluster has taken it over": {[][]pinned.Definition{{archived}, {}, {plain}}, 2001},
	} {
		var h history
		for _, rules := range c.edits {
			h.edit(rules...)
		}
		last := ruleOf("", "z", 0)
		h.edit(append(slices.DeleteFunc(slices.Clone(h.rules), func(d pinned.Definition) bool { return d.Within == "" }), last)...)
		if from := h.book().Find(last).Steps.From; from != c.from {
			t.Errorf("%s: the cluster's rule has steps from %d, want %d", name, from, c.from)
		}
	}
}

func TestARaiseReachesWhatATeamArchivedBeforeItWasWidened(t *testing.T) {
	stamped := ruleOf(teamA, "x", 30)
	stamped.Labels = labels.FromStrings("ns", "a")
	for _, atTheWidening := range []int64{30, 400} {
		var h history
		h.edit(stamped)
		h.edit(ruleOf(teamAB, "x", atTheWidening))
		h.edit(ruleOf(teamAB, "x", 400))
		h.wantRetention(t, teamA, 400)
	}
}

func TestATeamDoesNotReadAnothersClosedTerm(t *testing.T) {
	var h history
	h.edit(ruleOf(teamAC, "x", 400))
	h.edit()
	for serial := range h.terms {
		h.terms = h.terms.Revise(&pinned.Revision{Term: serial, Closes: h.now}, 0)
	}
	for ns, want := range map[string]int{"a": 2, "b": 0} {
		if read := h.book().index.match([]*labels.Matcher{Equal("__name__", "r"), Equal("ns", ns)}); len(read) != want {
			t.Errorf("%s reads %d terms, want %d", ns, len(read), want)
		}
	}
}

func TestAWidenedTeamsRuleShortensNoSiblingsArchive(t *testing.T) {
	for _, peakFirst := range []bool{false, true} {
		var h history
		for _, within := range []string{teamA, teamAB} {
			rules := []pinned.Definition{ruleOf(within, "x", 400), ruleOf(within, "y", 3)}
			rules[1].Labels = labels.FromStrings("stat", "peak")
			if peakFirst {
				slices.Reverse(rules)
			}
			h.edit(rules...)
		}
		maps.DeleteFunc(h.terms, func(_ pinned.Serial, term *pinned.Term) bool { return !term.Labels.IsEmpty() })
		h.wantRetention(t, teamA, 400)
	}
}
