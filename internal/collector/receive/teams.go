package receive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"

	"vouch/internal/roster/scrapes"
	"vouch/internal/team"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
)

const (
	// teamsLife is how long the cluster's list of teams is believed.
	teamsLife = time.Second
	// maxCheckedPieces bounds those that are remembered for one team.
	maxCheckedPieces = 100_000
)

// A TeamLister is a Cluster that has teams. With any other, their tokens are refused.
type TeamLister interface {
	// Teams tells a server how many samples a second some teams push here, and how many were not theirs, so that it can warn them.
	Teams(ctx context.Context, pushed map[string]float64) ([]apiv1.Team, error)
}

// knownTeams are the cluster's. They are fetched only while some team's token pushes.
type knownTeams struct {
	fetching sync.Mutex // guards the next two
	fetched  time.Time
	failed   time.Time // when the list last could not be confirmed
	byName   sync.Map  // a *pushingTeam
}

// A pushingTeam is what a gateway keeps for one.
type pushingTeam struct {
	*team.Team
	samples team.Rate
	foreign atomic.Int64 // samples that were refused as not its own, and of which no server has been told

	confirmed atomic.Pointer[time.Time] // when a majority last had this definition

	mu      sync.Mutex      // guards checked
	checked map[uint64]bool // the fingerprints of pieces that have only its series
}

// teamOf returns the team whose token or header a push has, or nil. Its errors have the sender keep the samples.
func (r *receiver) teamOf(ctx context.Context) (*pushingTeam, error) {
	name := access.GrantOf(ctx).Team()
	if name == "" {
		return nil, nil
	}
	if _, known := r.teams.byName.Load(name); !known {
		r.teams.fetching.Lock()
		r.refreshTeams(ctx)
	} else if r.teams.fetching.TryLock() {
		r.refreshTeams(ctx)
	}
	found, known := r.teams.byName.Load(name)
	if !known {
		return nil, fmt.Errorf("nothing was taken: this gateway knows no team %q; an administrator makes it with `vouch teams set`. If the header %s or %s has named it, you may leave that out instead", name, apiv1.TenantHeader, apiv1.ThanosTenantHeader)
	}
	return found.(*pushingTeam), nil
}

// admitTeam is teamOf, but refuses a team that has sent too much.
func (r *receiver) admitTeam(ctx context.Context, isRetry bool) (*pushingTeam, error) {
	t, err := r.teamOf(ctx)
	if t != nil && !isRetry && t.samples.Overdrawn(t.MaxSamples, time.Now()) {
		return nil, errorf(http.StatusTooManyRequests, "nothing was taken: team %s has sent more than its %d samples a second; send again later, or raise its --max-samples", t.Name, t.MaxSamples)
	}
	return t, err
}

// confirmTeam comes before series are refused as not a team's, which their sender then drops. The list may be that of a server which is cut off.
// It reports false if the team has changed.
func (r *receiver) confirmTeam(ctx context.Context, t *pushingTeam) (stands bool, err error) {
	k := &r.teams
	if t.isConfirmed() {
		return true, nil
	}
	k.fetching.Lock()
	defer k.fetching.Unlock()
	if current, _ := k.byName.Load(t.Name); current != t || t.isConfirmed() {
		return current == t, nil
	} else if time.Since(k.failed) < teamsLife {
		return false, unconfirmedTeam(t)
	} else if !r.fetchTeams(ctx, true) {
		k.failed = time.Now()
		return false, unconfirmedTeam(t)
	}
	current, _ := k.byName.Load(t.Name)
	return current == t, nil
}

func unconfirmedTeam(t *pushingTeam) error {
	return fmt.Errorf("nothing was taken: some series seem not to be team %s's, and the cluster has not confirmed that it is still %s; send again later", t.Name, t.Selector)
}

func (t *pushingTeam) isConfirmed() bool {
	at := t.confirmed.Load()
	return at != nil && time.Since(*at) < teamsLife
}

// refreshTeams unlocks fetching. It keeps the old list while the cluster is away.
func (r *receiver) refreshTeams(ctx context.Context) {
	defer r.teams.fetching.Unlock()
	if time.Since(r.teams.fetched) >= teamsLife {
		r.fetchTeams(ctx, false)
	}
}

// fetchTeams needs fetching, and reports whether the cluster has answered.
func (r *receiver) fetchTeams(ctx context.Context, confirm bool) bool {
	k := &r.teams
	lister, ok := r.cluster.(TeamLister)
	if !ok {
		return false
	}
	report, told := k.pushed(time.Now()), k.foreign()
	if confirm {
		report[apiv1.ConfirmTeams] = 1
	}
	for t, samples := range told {
		report[apiv1.ForeignPrefix+t.Name] = float64(samples)
	}
	all, err := lister.Teams(ctx, report)
	k.fetched = time.Now()
	if err != nil {
		return false
	}
	for t, samples := range told {
		t.foreign.Add(-samples)
	}
	for _, definition := range all {
		if old, known := k.byName.Load(definition.Name); known && old.(*pushingTeam).Team.Team == definition {
			continue
		}
		if t, err := team.New(definition); err == nil {
			k.byName.Store(t.Name, &pushingTeam{Team: t, checked: map[uint64]bool{}})
		}
	}
	for name, old := range k.byName.Range {
		if !slices.Contains(all, old.(*pushingTeam).Team.Team) {
			k.byName.Delete(name)
		} else if confirm {
			old.(*pushingTeam).confirmed.Store(new(k.fetched))
		}
	}
	return true
}

// pushed returns the rates of the teams that are closest to their limits.
func (k *knownTeams) pushed(now time.Time) map[string]float64 {
	const most = 60 // With the longest names, they fit in a URL of 8 KiB.
	var teams []*pushingTeam
	rates := map[string]float64{}
	for _, found := range k.byName.Range {
		t := found.(*pushingTeam)
		if rate := t.samples.Lately(now); rate > 0 {
			teams = append(teams, t)
			rates[t.Name] = rate
		}
	}
	share := func(t *pushingTeam) float64 { return rates[t.Name] / float64(cmp.Or(t.MaxSamples, math.MaxInt)) }
	slices.SortFunc(teams, func(a, b *pushingTeam) int { return cmp.Compare(share(b), share(a)) })
	for _, t := range teams[min(most, len(teams)):] {
		delete(rates, t.Name)
	}
	return rates
}

// foreign returns the counts of some teams that have any. The others' go with a later report.
func (k *knownTeams) foreign() map[*pushingTeam]int64 {
	const most = 20
	counts := map[*pushingTeam]int64{}
	for _, found := range k.byName.Range {
		if t := found.(*pushingTeam); t.foreign.Load() > 0 && len(counts) < most {
			counts[t] = t.foreign.Load()
		}
	}
	return counts
}

// noteForeign has a server told soon, even if the team never pushes again.
func (r *receiver) noteForeign(t *pushingTeam, samples int64) {
	if t.foreign.Add(samples) == samples {
		time.AfterFunc(teamsLife, func() {
			r.teams.fetching.Lock()
			if t.foreign.Load() > 0 { // A fetch that has ended meanwhile may have begun before.
				r.teams.fetched = time.Time{}
			}
			r.refreshTeams(context.Background())
		})
	}
}

// confineToTeam refuses the series that are not the team's, and counts their samples. It reads the labels only of pieces that it has not seen before.
func (p *push) confineToTeam(t *pushingTeam, isRetry bool, now int64) (foreign int64) {
	if !isRetry {
		t.samples.Use(int64(len(p.samples.Times)))
	}
	kept := 0
	for i := range p.pieces {
		g := &p.pieces[i]
		g.exemplars = slices.DeleteFunc(g.exemplars, func(e batch.Exemplar) bool { return !t.Owns(e.Series) })
		if !t.hasChecked(g) {
			foreign += p.refuseOthersSeries(g, t, now)
		}
		onlyDescribes := len(g.metadata) > 0 && g.producer == ""
		if len(g.series)+len(g.exemplars) > 0 || onlyDescribes {
			p.pieces[kept], p.pieces[i] = p.pieces[i], p.pieces[kept] // Each keeps memory of its own, to be reused.
			kept++
		}
	}
	p.pieces = p.pieces[:kept]
	return foreign
}

func (t *pushingTeam) hasChecked(g *piece) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.checked[g.fingerprint]
}

// refuseOthersSeries does not count a scraper's reports, which lack the labels that a healthy target gives its own series.
func (p *push) refuseOthersSeries(g *piece, t *pushingTeam, now int64) (foreign int64) {
	g.fingerprint = 0
	g.series = slices.DeleteFunc(g.series, func(s series) bool {
		set, err := p.parser.parse(p.dialect.labelsOf(&s))
		if err == nil && t.Owns(set) {
			g.fingerprint = fold(g.fingerprint, s.hash)
			return false
		}
		if p.isOwnInfo(&s) {
			return true
		} else if err == nil {
			err = fmt.Errorf("this sender writes only team %s's series, which match %s", t.Name, t.Selector)
			p.refusals.forbidden = true
			p.noteForeignUp(g, &s, set, t.Selector, now)
			if !scrapes.IsReport(set.Get(model.MetricNameLabel)) {
				foreign += int64(s.to - s.from)
			}
		}
		p.refusals.add("%s: %v", seriesName{p.dialect, s.wire}, err)
		p.incomplete[g.stream] = true
		return true
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.checked) == maxCheckedPieces {
		clear(t.checked)
	}
	t.checked[g.fingerprint] = true
	return foreign
}
