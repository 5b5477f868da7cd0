package recording

import (
	"slices"
	"strings"
	"unique"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/team"
	"vouch/internal/wire/batch"
)

// A Prometheus with the same rules sends their results with its external labels added. Nothing on such a series says
// whether the hosts behind it are among those that the rule here reads. But labels are only ever added on the way.
// So a sent series is no copy if it has just the labels of one result, with which it is then one series, or if it differs from every
// result in the value of a label that both have. Any other may be one, whatever the rule's expression, and is left out.

// maxLookups bounds the indexes of one selector's results, since a sender chooses which labels its series have. Beyond it, all that was sent is in doubt.
const maxLookups = 64

// Sent reports whether a selector may match a saved series that had not ended by a time.
type Sent func(matchers []*labels.Matcher, from int64) bool

// SentLike returns a Sent for only the series that may be from whoever sends one.
type SentLike func(series labels.Labels) Sent

// FindSent says which selectors must read saved samples too. Nearly always, nothing has been sent under a recorded name.
func (v *View) FindSent(sent Sent, like SentLike) (some bool) {
	v.sent = sent
	v.sentLike = like
	for _, rd := range v.reads {
		if rd != nil {
			rd.sent = engine.MetricName(rd.Use.Matchers) == "" || sent(rd.Use.Matchers, rd.oldest())
			some = some || rd.sent
		}
	}
	return some
}

// oldest returns the time of the first sample that it can see.
func (rd *read) oldest() int64 {
	before, _ := rd.Width()
	return rd.Ends().Start - orLookback(before)
}

// addSaved adds to the rules' series those that were sent under their names, and returns the others apart.
func (v *View) addSaved(rd *read, own []*selected, saved storage.SeriesSet) (_ []*selected, others []storage.Series, _ error) {
	byID := make(map[tile.SeriesID]*selected, len(own))
	recorded := map[string]bool{}
	for _, s := range own {
		byID[s.id], recorded[s.runs[0].part.rule.Name] = s, true
	}
	for saved.Next() {
		series := saved.At()
		if !recorded[series.Labels().Get(model.MetricNameLabel)] {
			others = append(others, series)
		} else if id := unique.Make(series.Labels()); byID[id] != nil {
			byID[id].saved = series
		} else {
			own = append(own, &selected{id: id, read: rd, saved: series})
		}
	}
	return own, others, saved.Err()
}

func (s *selected) onlySent() bool {
	return s.maker() == nil
}

// maker returns a rule of which the series is a result, if there is one.
func (s *selected) maker() *rulebook.Rule {
	for _, r := range s.runs {
		if !r.part.rule.Sent {
			return r.part.rule
		}
	}
	return nil
}

// withoutCopies leaves out the sent series that may be copies of the others, and notes that.
func (v *View) withoutCopies(rd *read, all []*selected) []*selected {
	if !slices.ContainsFunc(all, (*selected).onlySent) || engine.TakesAnyName(rd.Use.Matchers) {
		return all
	}
	results := map[string][]result{}
	for _, s := range all {
		if !s.onlySent() {
			name := s.Labels().Get(model.MetricNameLabel)
			results[name] = append(results[name], result{s.Labels(), s.maker().Team()})
		}
	}
	indexes := map[string]*resultIndex{}
	leftOut := map[labels.Labels]bool{}
	return slices.DeleteFunc(all, func(s *selected) bool {
		name := s.Labels().Get(model.MetricNameLabel)
		if !s.onlySent() {
			return false
		} else if indexes[name] == nil {
			indexes[name] = newResultIndex(results[name])
		}
		mark := labels.EmptyLabels()
		may := true
		if indexes[name].lookups <= maxLookups {
			mark, may = indexes[name].copies(s.Labels())
		}
		if _, known := leftOut[mark]; may && !known {
			leftOut[mark] = v.leavesOut(rd, s.Labels(), mark)
		}
		return may && leftOut[mark]
	})
}

// leavesOut decides on the sent series that have a mark, and may be copies, by one of them.
func (v *View) leavesOut(rd *read, one, mark labels.Labels) bool {
	note := func(n tile.Note) {
		v.sentNotes = append(v.sentNotes, tile.Noted{Note: n, From: v.grid.Start, To: v.grid.End})
	}
	if !v.sendsInputs(rd, v.sentLike(one), mark) {
		note(tile.Note{Kind: tile.Doubted, Labels: mark})
		if v.lens.CountsDoubted {
			return false
		}
	}
	note(tile.Note{Kind: tile.LeftOut, Text: rulebook.Selector(rd.Use.Matchers)})
	return true
}

// sendsInputs reports whether a sender sends, with its mark, all that the rules behind a selector read. Its results are then surely copies.
func (v *View) sendsInputs(rd *read, sends Sent, mark labels.Labels) bool {
	hasMark := !mark.IsEmpty()
	mark = labels.NewBuilder(mark).Del(batch.SenderShardLabel).Labels() // A gateway gives it only to results.
	inputs := rd.RawInputs()
	from := v.query.Reads(batch.Span{From: rd.oldest(), To: tile.Forever}).From
	sendsSome := len(inputs) == 0
	for _, input := range inputs {
		marked := slices.Clip(input)
		mark.Range(func(l labels.Label) { marked = append(marked, rulebook.Equal(l.Name, l.Value)) })
		if hasMark && sends(marked, from) {
			sendsSome = true
		} else if v.sent(input, from) { // One that nobody has, like an error that has yet to happen, shows nothing.
			return false
		}
	}
	return sendsSome
}

// A resultIndex has the results of some rules, by the names of their labels.
type resultIndex struct {
	shapes  []*shape
	lookups int
}

// A result is a series of a rule. Only what is its team's can be a copy of it.
type result struct {
	series labels.Labels
	team   *team.Team
}

type shape struct {
	team    *team.Team
	names   []string
	results []labels.Labels
	values  map[string]map[string]bool // for some of the names, the labels that the results have of those
}

func newResultIndex(results []result) *resultIndex {
	index := &resultIndex{}
	byNames := map[string]*shape{}
	for _, result := range results {
		names := namesOf(result.series)
		key := strings.Join(names, "\xff")
		if result.team != nil {
			key += "\xfe" + result.team.Selector
		}
		if byNames[key] == nil {
			byNames[key] = &shape{team: result.team, names: names, values: map[string]map[string]bool{}}
			index.shapes = append(index.shapes, byNames[key])
		}
		byNames[key].results = append(byNames[key].results, result.series)
	}
	return index
}

func namesOf(l labels.Labels) (names []string) {
	l.Range(func(l labels.Label) {
		if !schema.IsMetadataLabel(l.Name) {
			names = append(names, l.Name)
		}
	})
	return names
}

// copies reports whether a series may be a copy of some result. Its mark is the labels that it has beyond that one's.
func (index *resultIndex) copies(series labels.Labels) (mark labels.Labels, may bool) {
	names := namesOf(series)
	before := unexported(series)
	for _, s := range index.shapes {
		if !s.team.Owns(series) && !s.team.Owns(before) {
			continue
		}
		agrees := index.agrees(s, series)
		if agrees && slices.Equal(s.names, names) {
			return mark, false
		} else if !may && (agrees || index.agrees(s, before)) {
			mark = labels.NewBuilder(series.DropReserved(schema.IsMetadataLabel)).Del(s.names...).Labels()
			may = true
		}
	}
	return mark, may
}

// agrees reports whether some result of a shape has the same values as a series in all the labels that both have.
func (index *resultIndex) agrees(s *shape, series labels.Labels) bool {
	shared := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return !series.Has(name) })
	key := strings.Join(shared, "\xff")
	if s.values[key] == nil {
		if len(s.values) > 0 {
			index.lookups++
		}
		s.values[key] = map[string]bool{}
		for _, result := range s.results {
			s.values[key][string(result.BytesWithLabels(nil, shared...))] = true
		}
	}
	return s.values[key][string(series.BytesWithLabels(nil, shared...))]
}

// unexported returns a series as it was before a scrape without honor_labels, as of /federate, moved its labels aside.
func unexported(series labels.Labels) labels.Labels {
	b := labels.NewBuilder(series)
	series.Range(func(l labels.Label) {
		if name, moved := strings.CutPrefix(l.Name, model.ExportedLabelPrefix); moved {
			b.Set(name, l.Value)
		}
	})
	return b.Labels()
}
