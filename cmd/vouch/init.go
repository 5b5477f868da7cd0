package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/wire/apiv1"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init", Args: arguments(0, 0),
		Short: "Found a new cluster, once its servers are started on empty folders",
		Long: `Ask any one of the servers in --members. The cluster is founded once they all run, and none hears of a cluster that has them already.
If there is one, nothing changes. A single server, a restore and vouch up need no init.
Do not run it at every start, or for servers that have lost their disks: while those are cut off from the rest, it would begin a second cluster.`,
		Example: "  vouch init --server https://10.0.0.1:9090 --credentials certs/admin",
	}
	r := newRemote(cmd)
	cmd.GroupID = "run"
	wait := 2 * time.Minute
	durationVar(cmd.Flags(), &wait, "wait", "how long to wait for all the founders")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), wait)
		defer cancel()
		founded, err := r.Init(ctx, func(why error) { cmd.PrintErrf("Waiting: %v.\n", why) })
		if err != nil {
			return err
		}
		return show(cmd, r, founded, func(w io.Writer, f apiv1.Founded) {
			fmt.Fprintf(w, "The cluster %s is there, since %s.\n", f.History, time.Unix(int64(f.At), 0).UTC().Format(time.RFC3339))
		})
	}
	return cmd
}
