package call

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/meter"
	"vouch/internal/team"
	"vouch/internal/wire/refusal"
)

// Selectors reads match[]. It also returns the error of any parameter that has been read before.
func (p *Params) Selectors(ctx context.Context) ([][]*labels.Matcher, error) {
	all, err := p.AnySelectors(ctx)
	if err != nil {
		return nil, err
	} else if i := slices.IndexFunc(all, engine.MatchesAll); i >= 0 {
		p.Reject("match[]", "%s matches every series; add a matcher that needs a value", p.Values["match[]"][i])
	}
	return all, p.Err
}

// AnySelectors is Selectors, but takes those too that no query would.
func (p *Params) AnySelectors(ctx context.Context) (all [][]*labels.Matcher, _ error) {
	if len(p.Values["match[]"]) > MaxSelectors {
		return nil, BadRequest("give at most %d match[] parameters; join them with a regular expression", MaxSelectors)
	}
	for _, text := range p.Values["match[]"] {
		if _, err := ChargeParse(ctx, "match[]", text); err != nil {
			return nil, err
		}
		matchers, err := engine.ParseSelector(text)
		if err != nil {
			p.Reject("match[]", "%v", err)
		}
		all = append(all, matchers)
	}
	return all, p.Err
}

// ParseMatch adds the matchers of the context's team.
func ParseMatch(ctx context.Context, text string) ([]*labels.Matcher, error) {
	if _, err := ChargeParse(ctx, "match", text); err != nil {
		return nil, err
	}
	matchers, err := engine.ParseSelector(text)
	if err != nil {
		return nil, BadRequest("cannot use the selector %s: %v", text, err)
	}
	return team.Of(ctx).Narrow(matchers), nil
}

// ChargeParse comes before the parsing of a parameter.
func ChargeParse(ctx context.Context, name, text string) (meter.Cost, error) {
	cost, err := engine.ChargeParse(ctx, text)
	if err != nil && !IsA[*refusal.Error](err) {
		err = BadRequest("invalid parameter %q: %v", name, err)
	}
	return cost, err
}

// Limits on one lookup.
const (
	MaxListed    = 500_000 // series, names or values
	MaxSelectors = 100
)
