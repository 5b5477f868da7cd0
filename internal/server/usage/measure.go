package usage

import (
	"cmp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

const (
	// namedReaders is how many of a metric's are listed.
	namedReaders = 20
	// usualInterval is for a producer whose own is not known yet, in milliseconds.
	usualInterval = 60_000
)

// A Survey is what Measure goes by.
type Survey struct {
	Producers []rosterview.Member // all of them
	DiskBytes int64               // that their samples take
	Matchers  []*labels.Matcher   // of the series to report on
	Teams     []*team.Team
	Work      map[string]apiv1.Work // by team
	Readers   Readers
}

type uses map[string]*apiv1.Use

func (u uses) of(name string) *apiv1.Use {
	if u[name] == nil {
		u[name] = &apiv1.Use{Name: name}
	}
	return u[name]
}

func (u uses) add(name string, series int, p *rosterview.Member) {
	use := u.of(name)
	use.Series += series
	use.Samples += float64(series) * 1000 / float64(cmp.Or(p.Interval, usualInterval))
}

// Measure returns each team's and each metric's use, the largest first.
func Measure(s Survey) (teams, metrics []apiv1.Use) {
	byTeam := uses{}
	byMetric := uses{}
	whole := uses{}
	for i := range s.Producers {
		p := &s.Producers[i]
		whole.add("", eachActive(p.Catalog, nil, nil), p)
		unowned := eachActive(p.Catalog, s.Matchers, func(shape labels.Labels) { byMetric.add(shape.Get(model.MetricNameLabel), 1, p) })
		for _, t := range s.Teams {
			owned := eachActive(p.Catalog, t.Narrow(s.Matchers), nil)
			byTeam.add(t.Name, owned, p)
			unowned -= owned
		}
		if unowned > 0 {
			byTeam.add("", unowned, p)
		}
	}
	for name, work := range s.Work {
		byTeam.of(name).Work = work
	}
	index := s.Readers.index()
	for _, use := range byMetric {
		addReaders(use, index)
	}
	bytesPerRate := float64(s.DiskBytes) / cmp.Or(whole.of("").Samples, 1)
	return byTeam.sorted(bytesPerRate), byMetric.sorted(bytesPerRate)
}

// eachActive counts the matching series that have not ended, and visits their shapes unless visit is nil.
func eachActive(c *rosterview.Catalog, matchers []*labels.Matcher, visit func(shape labels.Labels)) (count int) {
	open, possible := c.Names().Open(nil, matchers)
	if !possible {
		return 0
	}
	for i, shape := range c.Names().Shapes() {
		if !c.IsActive(i) || !engine.Matches(open, shape) {
			continue
		}
		count++
		if visit != nil {
			visit(shape)
		}
	}
	return count
}

// addReaders counts a query's work in full for each metric that it reads.
func addReaders(use *apiv1.Use, index readerIndex) {
	use.Readers = map[apiv1.ReaderKind]int{}
	if use.Name == failureCheck.Expr {
		use.Readers[failureCheck.Kind]++
		use.ReadBy = append(use.ReadBy, failureCheck)
	}
	var previous apiv1.Reader
	for _, i := range index.of(use.Name) {
		r := index.all[i]
		use.Work.Add(r.Work)
		if r.Kind == apiv1.DashboardReader && previous.Kind == r.Kind && previous.Name == r.Name { // It is another of its panels.
			continue
		}
		previous = r.Reader
		use.Readers[r.Kind]++
		if len(use.ReadBy) < namedReaders {
			use.ReadBy = append(use.ReadBy, r.shown())
		}
	}
}

func (u uses) sorted(bytesPerRate float64) []apiv1.Use {
	all := []apiv1.Use{}
	for _, use := range u {
		use.DiskBytes = int64(use.Samples * bytesPerRate)
		all = append(all, *use)
	}
	slices.SortFunc(all, func(a, b apiv1.Use) int { return cmp.Or(b.Series-a.Series, strings.Compare(a.Name, b.Name)) })
	return all
}
