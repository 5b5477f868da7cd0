package api

import (
	"context"
	"math"
	"strconv"

	"vouch/internal/ruler/alert"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

func planBasis(ctx context.Context, c *call, b *Backend) error {
	if err := confirmPlan(ctx, b); err != nil {
		return err
	}
	return c.sendJSON(apiv1.Basis{Basis: b.Control.Basis()})
}

func rulesBasis(c *call, l *alert.Ledger) error {
	return c.sendJSON(apiv1.Basis{Basis: l.Position})
}

// withBasis takes a change's parameter of that name, if it has one.
func (c *call) withBasis(ctx context.Context) (context.Context, error) {
	text := c.r.URL.Query().Get("basis")
	if text == "" {
		return ctx, nil
	}
	basis, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, badRequest("basis must be a number from /api/v1/plan/basis or /api/v1/rules/basis, and is %.40q", text)
	}
	return access.WithBasis(ctx, basis), nil
}

// withoutBasis is for a change to the rules that follows from one to the plan's stream, whose basis means nothing there.
func withoutBasis(ctx context.Context) context.Context { return access.WithBasis(ctx, math.MaxUint64) }
