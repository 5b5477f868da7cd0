package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/render"
	"vouch/internal/wire/apiv1"
)

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "upgrade", Args: arguments(0, 0),
		Short:   "End a rolling upgrade",
		Example: "  vouch status\n  vouch upgrade finalize",
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(finalizeCommand(newRemote(cmd)))
	cmd.GroupID = "run"
	return cmd
}

func finalizeCommand(r *remote) *cobra.Command {
	cmd := &cobra.Command{
		Use: "finalize", Args: arguments(0, 0),
		Short: "Move the cluster to the new release's format, and give up the way back",
		Long: `Until this command, servers of a new release keep to the last one's format, and any of them may go back.
It changes nothing unless every member is ready on the new release. Once it has begun, it cannot be called off:
the cluster carries on with it even if this command or any server is interrupted. Take a backup first.`,
		Example: "  vouch upgrade finalize --server https://10.0.0.1:9090 --credentials certs/admin",
	}
	wait := time.Minute
	durationVar(cmd.Flags(), &wait, "wait", "how long to wait until every server writes the new format")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := r.Finalize(cmd.Context()); err != nil {
			return err
		}
		var status apiv1.Status
		err := await(cmd, r, wait, 0, func(s apiv1.Status) string {
			status = s
			if s.Upgrade == nil {
				return ""
			}
			return cmp.Or(s.Upgrade.Obstacles(), "the servers are consenting")
		})
		if err != nil {
			return fmt.Errorf("%w; the cluster carries on with finalizing, which `vouch status` shows", err)
		}
		return show(cmd, r, status, render.Releases)
	}
	return cmd
}
