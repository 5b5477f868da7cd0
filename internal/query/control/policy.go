package control

import (
	"context"

	"vouch/internal/roster/quota"
	"vouch/internal/team"
)

// Policy returns the cluster's teams and drops, as far as this node has applied the stream. It may lack any until Ready.
func (c *Control) Policy() *team.Policy { return c.policy.Load() }

// DatedPolicy is Policy, with what lets a shard tell whether another node knows better.
func (c *Control) DatedPolicy() (*team.Policy, quota.Basis) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.Policy, c.state.Stamps
}

// ChangePolicy returns as Put does.
func (c *Control) ChangePolicy(ctx context.Context, change team.Change) error {
	_, err := c.edit(ctx, edit{Policy: &change})
	return err
}

// changePolicy is void unless the writer has checked the change against this very policy.
func (s *state) changePolicy(e *edit) bool {
	next, err := s.Policy.With(*e.Policy)
	if err != nil || s.PolicyWritten > e.Basis {
		return false
	}
	s.Policy = next
	s.PolicyWritten = s.Position
	s.Stamps.Changed = s.Stamps.Known
	return true
}

// checkPolicy takes any edit.
func (c *Control) checkPolicy(e edit) error {
	if e.Policy == nil {
		return nil
	}
	if _, err := c.Policy().With(*e.Policy); err != nil {
		return Invalid{err}
	}
	return nil
}
