package coverage

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/roster/rosterview"
)

// A pool is the newcomers that have not replaced anybody yet.
type pool struct {
	producerLabel string
	newest        int64                         // no newcomer was born later
	kinds         []*kind                       // those that have had newcomers
	byKey         map[string]*kind              // the absentees' too
	byLabel       map[string]map[string][]*kind // kinds by a label of their first job, and its value there or ""
	roles         map[string]role               // by label name
	stopped       map[string]int64              // by ID, the last samples of those that are silent or retired
	departed      map[*rosterview.Catalog]bool  // those of which nothing shows any more that they had selected series
}

// A kind is producers that differ only in personal labels.
type kind struct {
	jobs []labels.Labels       // the other labels that the series of each job share
	free []*rosterview.Catalog // oldest first

	fitting []*kind // those that can replace it; nil until asked for
}

func byBirth(a, b *rosterview.Catalog) int {
	return cmp.Or(cmp.Compare(a.Born, b.Born), cmp.Compare(a.Key(), b.Key()))
}

func newPool(r *rosterview.Completeness, departed []*rosterview.Absentee, since int64, producerLabel string) *pool {
	p := &pool{producerLabel: producerLabel, byKey: map[string]*kind{}, byLabel: map[string]map[string][]*kind{}, roles: map[string]role{}, stopped: map[string]int64{}}
	p.departed = map[*rosterview.Catalog]bool{}
	var newcomers []*rosterview.Catalog
	for _, a := range departed {
		if a.Born >= since {
			p.stopped[a.Key()] = a.Through
			p.departed[a.Catalog] = true
			newcomers = append(newcomers, a.Catalog)
		}
	}
	for _, list := range r.Lists {
		for _, c := range list.Catalogs { // Absent ones too: the next deploy may have replaced them in turn.
			if c.Born >= since {
				newcomers = append(newcomers, c)
			}
		}
		for _, a := range list.Absentees {
			if a.Born >= since && a.State != rosterview.Live {
				p.stopped[a.Key()] = a.Through
				if a.OnlyUnlisted {
					newcomers = append(newcomers, a.Catalog)
				}
			}
		}
	}
	slices.SortFunc(newcomers, byBirth)
	for _, c := range newcomers {
		k := p.kindOf(c)
		if k.free == nil {
			p.kinds = append(p.kinds, k)
		}
		k.free, p.newest = append(k.free, c), c.Born
	}
	return p
}

// A role is what a label's name says.
type role struct{ personal, ofPod, ofPlace bool }

func (p *pool) roleOf(name string) role {
	r, known := p.roles[name]
	if !known {
		r = role{name == p.producerLabel || schema.IsMetadataLabel(name) || personal.MatchString(name), ofPod.MatchString(name), ofPlace.MatchString(name)}
		p.roles[name] = r
	}
	return r
}

// eachLasting visits those of a job's labels that a deploy leaves alone.
func (p *pool) eachLasting(job labels.Labels, visit func(labels.Label)) {
	pod := false
	job.Range(func(l labels.Label) { pod = pod || p.roleOf(l.Name).ofPod })
	job.Range(func(l labels.Label) {
		if role := p.roleOf(l.Name); !role.personal && !(pod && role.ofPlace) {
			visit(l)
		}
	})
}

// nameKind is the same for the jobs of producers that differ only in personal labels.
func (p *pool) nameKind(jobs []labels.Labels) string {
	var name []byte
	for _, job := range jobs {
		p.eachLasting(job, func(l labels.Label) {
			name = append(append(name, l.Name...), model.SeparatorByte)
			name = append(append(name, l.Value...), model.SeparatorByte)
		})
		name = append(name, model.SeparatorByte)
	}
	return string(name)
}

func (p *pool) kindOf(c *rosterview.Catalog) *kind {
	key := c.Kind(p.nameKind)
	if k := p.byKey[key]; k != nil {
		return k
	}
	k := new(kind)
	for _, job := range c.Jobs() {
		b := labels.NewScratchBuilder(job.Len())
		p.eachLasting(job, func(l labels.Label) { b.Add(l.Name, l.Value) })
		k.jobs = append(k.jobs, b.Labels())
	}
	p.byKey[key] = k
	return k
}

// fitting returns the kinds that have the jobs of one, and contradict none of its labels.
func (p *pool) fitting(own *kind) []*kind {
	if own.fitting != nil {
		return own.fitting
	}
	var patterns []Pattern
	for _, job := range own.jobs {
		patterns = append(patterns, patternOf(job))
	}
	sameJob := func(a, b labels.Labels) bool { return a.Get(model.JobLabel) == b.Get(model.JobLabel) }
	agrees := func(pattern Pattern, other labels.Labels) bool { return !pattern.contradicts(other) }
	own.fitting = []*kind{}
	for _, k := range p.candidates(own) {
		if slices.EqualFunc(own.jobs, k.jobs, sameJob) && slices.EqualFunc(patterns, k.jobs, agrees) {
			own.fitting = append(own.fitting, k)
		}
	}
	return own.fitting
}

// candidates returns at least those. A fleet has a kind for each service in each cluster, which are too many to try each with each.
func (p *pool) candidates(own *kind) []*kind {
	if len(own.jobs) == 0 {
		return p.kinds
	}
	with := p.kinds
	without := []*kind(nil)
	own.jobs[0].Range(func(l labels.Label) {
		if byValue := p.kindsBy(l.Name); len(byValue[l.Value])+len(byValue[""]) < len(with)+len(without) {
			with = byValue[l.Value]
			without = byValue[""]
		}
	})
	return slices.Concat(with, without)
}

func (p *pool) kindsBy(label string) map[string][]*kind {
	if known := p.byLabel[label]; known != nil {
		return known
	}
	byValue := map[string][]*kind{}
	for _, k := range p.kinds {
		if len(k.jobs) > 0 {
			value := k.jobs[0].Get(label)
			byValue[value] = append(byValue[value], k)
		}
	}
	p.byLabel[label] = byValue
	return byValue
}

// mayHaveFor is false if take will never return a newcomer for a.
func (p *pool) mayHaveFor(a *rosterview.Absentee) bool {
	first := firstSuccessor(a)
	hasNewer := func(k *kind) bool { return len(k.free) > 0 && k.free[len(k.free)-1].Born >= first }
	return p.newest >= first && slices.ContainsFunc(p.fitting(p.kindOf(a.Catalog)), hasNewer)
}

// take removes the oldest newcomer that can have replaced a, and that had started by a time. It may return nil.
func (p *pool) take(a *rosterview.Absentee, by int64) (taken *rosterview.Catalog) {
	own := p.kindOf(a.Catalog)
	var from *kind
	var place int
	for _, k := range p.fitting(own) {
		i, _ := slices.BinarySearchFunc(k.free, &rosterview.Catalog{Born: firstSuccessor(a)}, byBirth)
		for ; i < len(k.free) && k.free[i].Born <= by && (taken == nil || byBirth(k.free[i], taken) < 0); i++ {
			if len(a.Missing) > 0 && p.departed[k.free[i]] { // It excuses nobody until its series have been looked up.
				continue
			}
			// One that went before the absentee, or along with it, has taken over nothing.
			if last, stopped := p.stopped[k.free[i].Key()]; (!stopped || last > a.Through) && k.hasLabels(k.free[i], own.jobs) {
				taken = k.free[i]
				from = k
				place = i
			}
		}
	}
	if taken != nil {
		from.free = slices.Delete(from.free, place, place+1)
	}
	return taken
}

// hasLabels reports whether one of the kind has, in each job, a series with each of some labels. They need not be
// common to all: the old pod may have had only code="200", and the new one an error too.
func (k *kind) hasLabels(c *rosterview.Catalog, jobs []labels.Labels) bool {
	for i, wanted := range jobs {
		for _, l := range patternOf(wanted) {
			if k.jobs[i].Has(l.Name) {
				continue
			}
			job := labels.MustNewMatcher(labels.MatchEqual, model.JobLabel, wanted.Get(model.JobLabel))
			if !rosterview.NewSelector([]*labels.Matcher{job, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value)}).Has(c) {
				return false
			}
		}
	}
	return true
}
