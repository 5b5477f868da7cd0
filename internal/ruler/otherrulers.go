package ruler

import (
	"strings"
	"sync"

	"vouch/internal/query"
	"vouch/internal/ruler/alert"
)

// Grafana and other rulers read no warnings, so to them a result that is withheld has ended, and its alert resolves.
// The API cannot call one result unknown. So the server that has withheld it says so in an alert of its own.

// withheldFor is how long that alert outlasts such an answer. It is longer than the usual interval of their rules.
const withheldFor = 2 * 60_000

// otherRulers has what was last withheld from those of each team, where "" is the cluster's own. It is safe for concurrent use.
type otherRulers struct {
	mu     sync.Mutex // guards byTeam
	byTeam map[string]withholding
}

type withholding struct {
	expr        string
	first, last int64
}

// OnWithheld returns that of another ruler's request. The alerts of a pod that has been replaced are right to resolve.
func (r *Ruler) OnWithheld(team, expr string) func(query.Snapshot) {
	return func(s query.Snapshot) {
		if !r.whatIf.LacksOnlyLeavers(s) {
			r.noteWithheld(team, expr)
		}
	}
}

func (r *Ruler) noteWithheld(team, expr string) {
	const longest = 500 // bytes
	o, now := &r.otherRulers, r.cfg.Engine.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byTeam == nil {
		o.byTeam = map[string]withholding{}
	}
	w := o.byTeam[team]
	if w.last < now-withheldFor {
		w.first = now
	}
	w.expr, w.last = strings.Clone(strings.ToValidUTF8(expr[:min(len(expr), longest)], "")), now
	o.byTeam[team] = w
}

func (o *otherRulers) alerts(now int64, externalURL string) (all []alert.Alert) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for team, w := range o.byTeam {
		if w.last < now-withheldFor {
			delete(o.byTeam, team)
		} else {
			all = append(all, alert.OtherRulerBlind(team, w.expr, w.first, externalURL))
		}
	}
	return all
}
