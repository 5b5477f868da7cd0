package recording

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"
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
// result in the value of a label that both have. Any other may be one, whatever the rule's expression, and is left out wherever that result is seen.

// A selector that takes any name is for all that there is, as in an export. It leaves out only what surely is a copy.

// copyLag is for how much longer it is left out. Its sender evaluates at other times and hears late that a target is gone, so a copy
// outlives its result. Whatever gathers steps, as a subquery or another rule does, would take that end for a series of its own.
const copyLag = int64(engine.Lookback / time.Millisecond)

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
		if rd == nil {
			continue
		}
		isPattern := engine.MetricName(rd.Use.Matchers) == ""
		for _, r := range rd.Rules {
			if !rd.sentUnder[r.Name] && sent(rd.narrowedTo(r.Name), rd.oldest()) {
				rd.sentUnder = with(rd.sentUnder, r.Name)
			} else if !isPattern {
				break
			}
		}
		rd.sent = isPattern || rd.sentUnder != nil
		some = some || rd.sent
	}
	return some
}

func with(set map[string]bool, name string) map[string]bool {
	if set == nil {
		set = map[string]bool{}
	}
	set[name] = true
	return set
}

// narrowedTo returns its matchers for one of the names that it has.
func (rd *read) narrowedTo(name string) []*labels.Matcher {
	if engine.MetricName(rd.Use.Matchers) != "" {
		return rd.Use.Matchers
	}
	return append(slices.Clip(rd.Use.Matchers), rulebook.Equal(model.MetricNameLabel, name))
}

// oldest returns the time of the first sample that it can see.
func (rd *read) oldest() int64 {
	before, _ := rd.Width()
	return rd.Ends().Start - orLookback(before)
}

// fillOriginals gets the results of which what was sent may be copies.
func (v *View) fillOriginals(ctx context.Context) error {
	for _, rd := range v.reads {
		if rd == nil {
			continue
		}
		names := maps.Clone(rd.sentUnder)
		for _, p := range rd.parts {
			if p.wasArchived() {
				names = with(names, p.rule.Name)
			}
		}
		if names == nil {
			continue
		}
		rd.originals = slices.DeleteFunc(v.partsOf(rd, copyLag), func(p part) bool { return p.rule.Sent || !names[p.rule.Name] })
		for i := range rd.originals {
			if err := v.open(ctx, rd, &rd.originals[i], false); err != nil {
				return err
			} else if err := v.fill(ctx, rd, &rd.originals[i], true); err != nil {
				return err
			}
		}
	}
	return nil
}

// wasArchived reports whether it has points of what was sent.
func (p part) wasArchived() bool {
	hasPoints := slices.ContainsFunc(p.pieces, func(piece tile.Piece) bool { return len(piece.Series) > 0 })
	return p.rule.Sent && (hasPoints || slices.ContainsFunc(p.pinned, func(b pinnedBlock) bool { return len(b.Sent) > 0 }))
}

func byName(all []*selected) map[string][]*selected {
	named := map[string][]*selected{}
	for _, s := range all {
		name := s.Labels().Get(model.MetricNameLabel)
		named[name] = append(named[name], s)
	}
	return named
}

// addSaved adds to the rules' series those that were sent under their names, and returns the others apart.
func (v *View) addSaved(rd *read, own, originals []*selected, saved storage.SeriesSet) (_ []*selected, others []storage.Series, _ error) {
	byID := make(map[tile.SeriesID]*selected, len(own))
	recorded := map[string]bool{}
	for _, s := range own {
		byID[s.id], recorded[s.Labels().Get(model.MetricNameLabel)] = s, true
	}
	for _, s := range originals {
		recorded[s.maker().Name] = true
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

// withoutCopies leaves out the sent series that may be copies of some originals, and notes that.
func (v *View) withoutCopies(rd *read, all, originals []*selected) (kept []*selected, _ error) {
	if !slices.ContainsFunc(all, (*selected).onlySent) {
		return all, nil
	}
	var sent []*selected
	for _, s := range all {
		if s.onlySent() {
			sent = append(sent, s)
		} else {
			kept = append(kept, s)
		}
	}
	finder := v.newCopyFinder(rd, originals, true)
	times := v.stretch.timesOf(rd)
	leftOut := tile.Note{Kind: tile.LeftOut, Text: rulebook.Selector(rd.Use.Matchers)}
	for _, s := range sent {
		mark, seen, isSure := finder.find(rd, s.Labels())
		if seen == nil || !isSure && v.lens.CountsDoubted {
			kept = append(kept, s)
			continue
		}
		steps, counts, err := v.stretch.hide(s, seen, times)
		if err != nil {
			return nil, err
		} else if counts {
			kept = append(kept, s)
		}
		for _, span := range steps {
			v.sentNotes = append(v.sentNotes, tile.Noted{Note: leftOut, From: span.From, To: span.To})
			if !isSure {
				v.sentNotes = append(v.sentNotes, tile.Noted{Note: tile.Note{Kind: tile.Doubted, Labels: mark}, From: span.From, To: span.To})
			}
		}
	}
	return kept, nil
}

// A copyFinder tells the copies among what one selector has of the sent series.
type copyFinder struct {
	view    *View
	read    *read
	results map[string][]*selected
	indexes map[string]*resultIndex
	mayAsk  bool // the view's request is still running
}

// A markedName is the sent series that have a name, and the same labels beyond those of its results.
type markedName struct {
	name string
	mark labels.Labels
}

func (v *View) newCopyFinder(rd *read, originals []*selected, mayAsk bool) *copyFinder {
	return &copyFinder{v, rd, byName(originals), map[string]*resultIndex{}, mayAsk}
}

// find returns the times at which a series is left out, as some selector sees the results, or nil. Its mark is the labels that it has beyond theirs.
func (f *copyFinder) find(as *read, series labels.Labels) (mark labels.Labels, seen sight, isSure bool) {
	rd, name := f.read, series.Get(model.MetricNameLabel)
	if f.indexes[name] == nil {
		f.indexes[name] = newResultIndex(f.results[name])
	}
	seen = sight{{From: -tile.Forever, To: tile.Forever}}
	if f.indexes[name].lookups <= maxLookups {
		mark, seen = f.indexes[name].copies(as, series)
	}
	if seen == nil {
		return mark, nil, false
	}
	isSure = rd.sure[markedName{name, mark}] || f.mayAsk && f.view.isSure(rd, series, mark)
	if !isSure && engine.TakesAnyName(rd.Use.Matchers) {
		seen = nil
	}
	return mark, seen, isSure
}

// isSure reports whether a possible copy surely is one. The first series that is asked about stands for all that have its name and mark.
func (v *View) isSure(rd *read, series, mark labels.Labels) bool {
	key := markedName{series.Get(model.MetricNameLabel), mark}
	if rd.sure == nil {
		rd.sure = map[markedName]bool{}
	}
	if _, known := rd.sure[key]; !known {
		rd.sure[key] = v.sendsInputs(rd, key.name, v.sentLike(series), mark)
	}
	return rd.sure[key]
}

// sendsInputs reports whether a sender sends, with its mark, all that a selector's rules of one name read. Its results are then surely copies.
func (v *View) sendsInputs(rd *read, name string, sends Sent, mark labels.Labels) bool {
	hasMark := !mark.IsEmpty()
	mark = labels.NewBuilder(mark).Del(batch.SenderShardLabel).Labels() // A gateway gives it only to results.
	named := rulebook.Use{Matchers: rd.Use.Matchers, Rules: slices.DeleteFunc(slices.Clone(rd.Rules), func(r *rulebook.Rule) bool { return r.Name != name })}
	inputs := named.RawInputs()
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

// A resultIndex has the results of some rules. Only what is a team's can be a copy of that team's results.
type resultIndex struct {
	shapes  []teamShape
	lookups int
}

type teamShape struct {
	team *team.Team
	*shape[*selected]
}

func newResultIndex(results []*selected) *resultIndex {
	index := &resultIndex{}
	byTeam := map[string][]*selected{}
	for _, result := range results {
		byTeam[result.maker().Within] = append(byTeam[result.maker().Within], result)
	}
	for _, within := range slices.Sorted(maps.Keys(byTeam)) {
		for _, s := range newLabelIndex(byTeam[within], (*selected).Labels).shapes {
			index.shapes = append(index.shapes, teamShape{byTeam[within][0].maker().Team(), s})
		}
	}
	return index
}

// hasNamesOf reports whether a series has a value for each of a result's labels.
func hasNamesOf(series, result labels.Labels) bool {
	return !slices.ContainsFunc(namesOf(result), func(name string) bool { return !series.Has(name) })
}

func namesOf(l labels.Labels) (names []string) {
	l.Range(func(l labels.Label) {
		if !schema.IsMetadataLabel(l.Name) {
			names = append(names, l.Name)
		}
	})
	return names
}

// copies returns when a read sees the results of which a series may be a copy, or nil. Its mark is the labels that it has beyond theirs.
func (index *resultIndex) copies(rd *read, series labels.Labels) (mark labels.Labels, originals sight) {
	names := namesOf(series)
	before := unexported(series)
	for _, s := range index.shapes {
		if !s.team.Owns(series) && !s.team.Owns(before) {
			continue
		}
		found := index.agreeing(s, series)
		if found != nil && slices.Equal(s.names, names) {
			return mark, nil
		} else if found == nil {
			found = index.agreeing(s, before)
		}
		if found == nil {
			continue
		} else if found.sight == nil {
			found.sight = rd.sightOfResults(found.all)
		}
		if originals == nil {
			mark, originals = labels.NewBuilder(series.DropReserved(schema.IsMetadataLabel)).Del(s.names...).Labels(), found.sight
		} else {
			originals = sightOf(slices.Concat(originals, found.sight))
		}
	}
	return mark, originals
}

// agreeing counts the ways in which a shape has been looked up, beyond the first.
func (index *resultIndex) agreeing(s teamShape, series labels.Labels) *alike[*selected] {
	had := max(1, len(s.values))
	found := s.agreeing(series)
	index.lookups += len(s.values) - had
	return found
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
