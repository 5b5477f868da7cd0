package rosterview

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/batch"
)

// A roster forgets series that have ended, or it would keep every label of every pod. With them goes what it knew of
// the groups that their producers fed at old steps. The raw store still has them, so a reader can put them back, for itself.

// A Question is for the series that have samples in a span.
type Question struct {
	Matchers []*labels.Matcher
	batch.Span
	// Alike says that one series of each producer will do, with the time of them all.
	Alike bool

	// If Of is not nil, it is only for the series of that producer, in this list.
	Of   *Absentee
	List int
	// Settles, if not nil, is an absence all of whose selected series are known once this and the questions before it are answered.
	Settles *Absence
}

// A Group is those of the series that some matchers select for which Has is true. Name tells it from all others.
type Group struct {
	Name     string
	Matchers []*labels.Matcher
	Has      func(labels.Labels) bool
}

// A RawCount reports whether so many producers are sure to have had series in a group throughout some times, which include at.
type RawCount func(g *Group, at int64, producers int) (times batch.Span, enough bool)

// A Recaller looks series up in the raw stores, up to a bound for each call. It may wait.
type Recaller interface {
	// Answer gives what [Completeness.Recalling] makes of the first so many questions. That is the report itself if they find nothing.
	Answer(*Completeness, []Question) (_ *Completeness, answered int)
	// RawCount returns one that never finds enough once it has reached the bound.
	RawCount() RawCount
}

// MostQuestions is as many as are ever answered at once.
const MostQuestions = 8192

// Forgotten returns the time of the newest sample in the series that the producer no longer has.
func (c *Catalog) Forgotten() int64 { return c.forgotten }

// Matchers returns a copy of the selector's.
func (s Selector) Matchers() []*labels.Matcher { return slices.Clone(s.matchers) }

// About returns the question for the selected series.
func (s Selector) About(span batch.Span) Question {
	return Question{Matchers: slices.Clip(s.matchers), Span: span}
}

// AboutOne is About for one producer of a list.
func (s Selector) AboutOne(list int, a *Absentee, span batch.Span) Question {
	return Question{Matchers: slices.Clip(s.matchers), Span: span, Of: a, List: list}
}

// Around returns the times in which each of an absence's series has a sample: its last before, or its first.
func (m Missing) Around() batch.Span {
	return batch.Span{From: m.From - m.Of.Interval - Lookback, To: m.To + Lookback}
}

// EachForgotten visits the absences that are about forgotten series.
func (g *Completeness) EachForgotten(visit func(list int, a *Absentee, m Missing)) {
	for i, list := range g.Lists {
		for _, a := range list.partial {
			for _, m := range a.Missing {
				if m.Of.HasUnlisted() && m.Of.Cause != Limited {
					visit(i, a, m)
				}
			}
		}
	}
}

// A Recalled is one life of a series in the raw store, with the times of the first and the last of its samples that were looked at.
type Recalled struct {
	Labels      labels.Labels
	First, Last int64
	Ended       bool // the last is a stale marker
}

// Reaches reports whether a sample at a later time belongs to the same life.
func (r Recalled) Reaches(t int64) bool { return !r.Ended || t-r.Last <= ShortestPause }

// SpanOf covers the times of some questions.
func SpanOf(questions []Question) batch.Span {
	span := batch.Span{From: batch.Forever, To: batch.Never}
	for _, q := range questions {
		span = batch.Span{From: min(span.From, q.From), To: max(span.To, q.To)}
	}
	return span
}

func (p *Row) hasForgotten(position uint64, span batch.Span) bool {
	if p.Forgotten <= span.From || p.Earliest > span.To {
		return false
	}
	progress, known := p.at(position)
	return known && progress.Forgotten > span.From
}

// Forgetful returns the first few producers of a list's shard that may have samples in a span in series that are forgotten.
func (g *Completeness) Forgetful(list int, span batch.Span, most int) (ids []string) {
	r := g.sources[list].roster
	r.mu.RLock()
	defer r.mu.RUnlock()
	for i := 0; r.forgotten > span.From && i < len(r.published) && len(ids) < most; i++ {
		if p := &r.published[i]; p.hasForgotten(g.sources[list].Position, span) {
			ids = append(ids, p.Producer.ID)
		}
	}
	return ids
}

// Departed returns the producers that have retired since a time, and may be in none of the lists only because their selected series are forgotten.
func (g *Completeness) Departed(since int64) (departed []*Absentee) {
	for i := 0; i < len(g.sources) && g.Forgotten >= since; i++ {
		departed = g.sources[i].appendDeparted(departed, g.Lists[i], since)
	}
	return departed
}

func (s source) appendDeparted(departed []*Absentee, list *ProducerList, since int64) []*Absentee {
	s.roster.mu.RLock()
	defer s.roster.mu.RUnlock()
	for i := range s.roster.published {
		p := &s.roster.published[i]
		if !p.hasForgotten(s.Position, batch.Span{From: since - 1, To: batch.Forever}) {
			continue
		}
		if _, listed := slices.BinarySearch(list.Producers, int32(i)); listed {
			continue
		}
		_, catalog, absentee := p.absenteeAt(s.Position)
		mayHaveHad := func(sel Selector) bool { return sel.allows(catalog.Common) }
		if absentee != nil && absentee.State == Retired && len(absentee.Missing) == 0 && slices.ContainsFunc(s.selectors, mayHaveHad) {
			departed = append(departed, absentee)
		}
	}
	return departed
}

// allows reports whether the selector may select a series that has some labels, and others. It tries no expression that may be slow.
func (s Selector) allows(common labels.Labels) bool {
	fails := func(m *labels.Matcher) bool {
		return !schema.IsMetadataLabel(m.Name) && common.Has(m.Name) && !m.Matches(common.Get(m.Name))
	}
	return s.slow || !slices.ContainsFunc(s.matchers, fails)
}

// Recalling returns a report in which those producers have some ended series again. The series are by list, and then by producer.
// One that is not forgotten after all changes nothing. The report is only fit for judging coverage. It is nil if the copies
// of the catalogs would be too large, or are not paid for.
func (g *Completeness) Recalling(questions []Question, series []map[string][]Recalled) (_ *Completeness, err error) {
	const catalogBytes, entryBytes, mostBytes = 512, 48, 32 << 20
	found, bytes, span := make([][]recalling, len(g.Lists)), int64(0), SpanOf(questions)
	for i := range found {
		if len(series[i]) == 0 {
			continue
		} else if found[i], err = g.sources[i].forgetful(span, series[i]); err != nil {
			return nil, err
		}
		for _, m := range found[i] {
			bytes += int64(catalogBytes + entryBytes*(len(m.catalog.entries)+len(series[i][m.catalog.ID])))
		}
	}
	if bytes > mostBytes || g.Pay != nil && !g.Pay(meter.Cost{Bytes: bytes, Work: bytes / 16}) {
		return nil, nil
	}
	answered := map[*Absence]bool{}
	for _, q := range questions {
		answered[q.Settles] = q.Settles != nil
	}
	fuller := *g
	fuller.Lists, fuller.Recall, fuller.Copies, fuller.Plain = slices.Clone(g.Lists), nil, map[*Catalog]bool{}, g
	for i, list := range g.Lists {
		if list.Divided != nil {
			list = g.sources[i].whole
		}
		for n := range found[i] {
			m := &found[i][n]
			m.recall(list, series[i][m.catalog.ID], answered)
			fuller.Copies[m.catalog] = true
			for _, member := range m.catalog.divide().members {
				fuller.Copies[member] = true
			}
		}
		if len(found[i]) > 0 {
			fuller.Lists[i], _ = NewScope(g.sources[i].selectors).byMember(list.with(found[i]))
		}
	}
	return &fuller, nil
}

// A recalling is a producer that gets series back.
type recalling struct {
	producer    int32
	catalog     *Catalog
	was, absent *Absentee // in the old list and in the new; either may be nil
}

// forgetful returns, in order, those of some producers that have forgotten series.
func (s source) forgetful(span batch.Span, producers map[string][]Recalled) (found []recalling, _ error) {
	r := s.roster
	r.mu.RLock()
	defer r.mu.RUnlock()
	if s.Position < r.oldest {
		return nil, ErrExpired
	}
	for id := range producers {
		p := r.byID[id]
		if p == nil || !isPublished(r.published, p) || !r.published[p.Index].hasForgotten(s.Position, span) {
			continue
		}
		_, catalog, absentee := r.published[p.Index].absenteeAt(s.Position)
		m := recalling{producer: int32(p.Index), catalog: catalog}
		if absentee != nil && absentee.State == Retired { // Whatever it lacks that is selected, the list has.
			m.absent = absentee.keeping(func(Missing) bool { return false })
		}
		found = append(found, m)
	}
	slices.SortFunc(found, func(a, b recalling) int { return cmp.Compare(a.producer, b.producer) })
	return found, nil
}

func (m *recalling) recall(list *ProducerList, series []Recalled, answered map[*Absence]bool) {
	if i, listed := slices.BinarySearchFunc(list.Absentees, &Absentee{Catalog: m.catalog, head: headOf(m.catalog.ID)}, byID); listed {
		m.was = list.Absentees[i]
		m.absent = list.Absentees[i]
	}
	if m.absent == nil {
		m.catalog = m.catalog.with(series)
		return
	}
	m.catalog, m.absent = m.absent.Catalog.with(series), new(*m.absent)
	m.absent.Catalog, m.absent.OnlyUnlisted = m.catalog, false
	m.absent.Missing = slices.Clone(m.absent.Missing)
	for i, missing := range m.absent.Missing {
		if answered[missing.Of] {
			listed := missing.listing(series, len(m.catalog.entries)-len(series))
			m.absent.Missing[i].Of = listed
			if listed != missing.Of { // A member gets its part only of the absences in the catalog.
				m.catalog.absences = append(slices.Clip(m.catalog.absences), listed)
			}
		}
	}
}

// listing returns the absence with those that fit, of some series from a place in its catalog on, instead of its unlisted ones.
func (m Missing) listing(series []Recalled, first int) *Absence {
	listed, around := &Absence{Extent: m.Of.Extent}, m.Around()
	for i, s := range series {
		if s.First <= around.To && s.Last > around.From && m.Of.Unlisted.MayHave(s.Labels) {
			listed.Series.Add(int32(first + i))
		}
	}
	if listed.Series == nil { // Their samples may be gone, and yet in summaries.
		return m.Of
	}
	listed.Series = listed.Series.Union(m.Of.Series)
	return listed
}

// with adds ended series after the catalog's own, which keep the places that its absences know them by.
func (c *Catalog) with(series []Recalled) *Catalog {
	fuller := &Catalog{ID: c.ID, Common: c.Common, Born: c.Born, entries: slices.Clip(c.entries), absences: c.absences, pauses: c.pauses, times: c.times}
	if len(c.entries) == 0 {
		fuller.Common = series[0].Labels
	}
	names := make([]labels.Labels, len(series))
	for i, s := range series {
		e := CatalogEntry{metric: absence.MetricHash(s.Labels.Get(model.MetricNameLabel)), ended: uint32(max(1, (s.Last+999)/1000))}
		if s.First > c.Born+StartingTogether {
			e.began = uint32((s.First + 999) / 1000)
		}
		names[i], fuller.entries, fuller.Common = s.Labels, append(fuller.entries, e), absence.Intersect(fuller.Common, s.Labels)
	}
	all := c.names.After(names)
	fuller.names = shape.NewList(all.Common(), slices.Concat(all.Shapes()[len(names):], all.Shapes()[:len(names)]))
	return fuller
}

// with returns a producer list of which some producers, in order, are members as they are now.
func (o *ProducerList) with(some []recalling) *ProducerList {
	members := &ProducerList{Newest: o.Newest, Absentees: o.Absentees}
	edit := listEdit{}
	next := 0
	for _, m := range some {
		place, listed := slices.BinarySearch(o.Producers, m.producer)
		members.Producers = append(append(members.Producers, o.Producers[next:place]...), m.producer)
		members.Catalogs = append(append(members.Catalogs, o.Catalogs[next:place]...), m.catalog)
		members.Newest, next = max(members.Newest, m.catalog.Born), place+int(bit(listed))
		edit.replace(m.was, m.absent)
	}
	members.Producers = append(members.Producers, o.Producers[next:]...)
	members.Catalogs = append(members.Catalogs, o.Catalogs[next:]...)
	for _, c := range members.Catalogs {
		members.divided += int(bit(c.isDivided()))
	}
	edit.from = members
	return edit.done()
}
