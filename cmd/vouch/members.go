package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/client"
	"vouch/internal/cli/render"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
)

const (
	waitPoll = 250 * time.Millisecond
	// settledFor outlasts the time that a server takes to notice that another has stopped.
	settledFor = 2 * time.Second
)

func drainCommand() *cobra.Command {
	return leaveCommand(client.Client.Drain, &cobra.Command{
		Use:   "drain NAME",
		Short: "Move everything off a server, and then remove it",
		Long: `The server goes on serving until others hold its shards, and then stops by itself. Its name cannot
be used again. The cluster carries on with it even if this command is interrupted.`,
		Example: "  vouch drain server-3 --wait 1h",
	})
}

func removeCommand() *cobra.Command {
	return leaveCommand(client.Client.Remove, &cobra.Command{
		Use:   "remove NAME",
		Short: "Forget a server that is gone for good, and restore its replicas elsewhere",
		Long: `Three servers must be left, so in a cluster of three join the new one first. A server that has only
lost its disk needs none of this: start it again with an empty folder.`,
		Example: "  vouch remove server-1 --wait 1h",
	})
}

func leaveCommand(leave func(client.Client, context.Context, string) error, cmd *cobra.Command) *cobra.Command {
	cmd.Args = arguments(1, 1)
	r := newRemote(cmd)
	cmd.ValidArgsFunction = fromCluster(r, serverNames)
	var wait time.Duration
	durationVar(cmd.Flags(), &wait, "wait", "wait up to this long until it is removed, and fail if it is not")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		name := args[0]
		status, err := r.Status(ctx)
		if err != nil {
			return err
		}
		if err := leave(r.Client, ctx, name); err != nil {
			return err
		}
		if i := slices.IndexFunc(status.Servers, func(s apiv1.ServerStatus) bool { return s.Name != name && s.State == apiv1.Ready }); i >= 0 && status.Self == name {
			r.URL = status.Servers[i].URL // The one that was asked is about to stop.
		}
		if wait > 0 {
			err = await(cmd, r, wait, 0, func(s apiv1.Status) string {
				if slices.ContainsFunc(s.Servers, func(s apiv1.ServerStatus) bool { return s.Name == name }) {
					return name + " is still a member"
				}
				return ""
			})
		}
		if err == nil {
			status, err = r.Status(ctx)
		}
		if err != nil {
			return err
		}
		return show(cmd, r, status, func(w io.Writer, s apiv1.Status) { render.Status(w, s, render.Damage(withOthers(cmd, r, s))) })
	}
	return cmd
}

// await returns once nothing has been amiss for a while. It tells a person of each change.
func await(cmd *cobra.Command, r *remote, limit, steady time.Duration, problem func(apiv1.Status) string) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), limit+steady+waitPoll)
	defer cancel()
	told := ""
	lastProblem := time.Now()
	for {
		why := ask(ctx, r, problem)
		if why == "" && time.Since(lastProblem) >= steady {
			return nil
		}
		if why != "" && ctx.Err() == nil {
			lastProblem = time.Now()
			if why != told {
				cmd.PrintErrf("Waiting: %s.\n", why)
			}
			told = why
		}
		if !pause.For(ctx, waitPoll) {
			return fmt.Errorf("gave up waiting: %s", told)
		}
	}
}

func ask(ctx context.Context, r *remote, problem func(apiv1.Status) string) string {
	status, err := r.Status(ctx)
	switch {
	case err != nil:
		return r.URL + " does not answer"
	case status.Placement == nil:
		return cmp.Or(status.WaitsFor, status.Self+" is starting")
	}
	why := problem(status)
	if due := status.Placement.MovesDue; why != "" && due > 0 {
		why += ", with " + render.Count(due, "move") + " to go"
	}
	return why
}
