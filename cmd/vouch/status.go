package main

import (
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/render"
	"vouch/internal/wire/apiv1"
)

// overview has no plan or fleet if the cluster cannot answer, which is when it is most wanted.
type overview struct {
	Cluster apiv1.Status   `json:"cluster"`
	Plan    *apiv1.Rollout `json:"plan,omitempty"`
	Fleet   *apiv1.Fleet   `json:"fleet,omitempty"`

	RefusedLately map[string]int `json:"refused_lately,omitempty"` // by all servers
	Damage        []string       `json:"damage,omitempty"`         // that any server knows of, and cannot repair
	Limits        render.Limits  `json:"limits"`
}

func writeOverview(w io.Writer, o overview) {
	render.Status(w, o.Cluster, o.Damage)
	if o.Plan != nil {
		render.Rollout(w, *o.Plan)
	}
	if o.Fleet != nil {
		render.Fleet(w, *o.Fleet)
	}
	render.WriteLimits(w, o.Limits)
	render.Refusals(w, o.RefusedLately)
}

// withOthers adds the servers' own accounts to that of one.
func withOthers(cmd *cobra.Command, r *remote, status apiv1.Status) []apiv1.Status {
	others, _ := r.Statuses(cmd.Context()) // Without them, one server's word must do.
	return append(others, status)
}

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "status", Args: arguments(0, 0),
		Short: "Show the servers and their shards, what they and the teams use of their limits, the plan and the producers that are missing",
		Example: `  vouch status --server http://10.0.0.1:9090
  vouch status --wait 30m && ssh server-2 systemctl restart vouch-server`,
	}
	r := newRemote(cmd)
	limit := cmd.Flags().Int("limit", 20, "the most missing producers to list; 0 for all")
	var wait time.Duration
	durationVar(cmd.Flags(), &wait, "wait", "first wait up to this long until the cluster has settled, so that any one server may stop, and fail if it has not")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if wait > 0 {
			if err := await(cmd, r, wait, settledFor, func(s apiv1.Status) string { return s.Placement.Unsettled }); err != nil {
				return err
			}
		}
		status, err := r.Status(cmd.Context())
		if err != nil {
			return err
		}
		all := withOthers(cmd, r, status)
		o := overview{Cluster: status, Damage: render.Damage(all), Limits: render.LimitsOf(all)}
		if queries, err := r.Queries(cmd.Context(), 1); err == nil { // An older server has no such list.
			o.RefusedLately = queries.Data.RefusedLately
		}
		rollout, err := r.Rollout(cmd.Context())
		if err == nil {
			o.Plan = &rollout
			var fleet apiv1.Fleet
			if fleet, err = r.Fleet(cmd.Context(), *limit, "absent", "down", "incomplete"); err == nil {
				o.Fleet = &fleet
			}
		}
		return errors.Join(err, show(cmd, r, o, writeOverview))
	}
	return cmd
}
