package rule

import (
	"context"
	"errors"
	"fmt"

	"vouch/internal/sched/meter"
	"vouch/internal/team"
)

// ParseFor is Parse for a team's file, whose rules then read and make only that team's series. The team may be nil.
// It charges the context's meter for each expression.
func (d Defaults) ParseFor(ctx context.Context, t *team.Team, content []byte) (File, error) {
	file, err := d.read(ctx, content)
	if t == nil || err != nil {
		return file, err
	}
	file.Team = t.Name
	file.Source = content
	var errs []error
	for _, g := range file.Groups {
		for i := range g.Rules {
			size := file.Sizes[g.Rules[i].Expr]
			err := g.Rules[i].confine(ctx, t)
			file.Sizes[g.Rules[i].Expr] = size
			if meter.IsStopped(err) {
				return File{}, err
			} else if err != nil && len(errs) < maxMistakes {
				errs = append(errs, fmt.Errorf("%d:1: rule %q: %w", g.Rules[i].Line, g.Rules[i].Name, err))
			}
		}
	}
	return file, errors.Join(errs...)
}

func (s *Spec) confine(ctx context.Context, t *team.Team) (err error) {
	s.Within = t.Selector
	if s.Expr, err = t.ConfineFor(ctx, s.Expr); err != nil {
		return err
	}
	s.Labels, err = t.Stamp(s.Expr, s.Labels)
	return err
}

// IsSeenBy reports whether a team may know of the file. A nil team may know of all.
func (f File) IsSeenBy(t *team.Team) bool { return t == nil || f.Team == t.Name }
