package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// completionWait is how long a shell waits for names from the cluster.
const completionWait = 2 * time.Second

var choices = map[string][]string{
	"source": {"summary", "exact"}, "error-kind": {"relative", "rank"}, "log-level": {"debug", "info", "warn", "error"},
}

// completeFlags has shells offer the choices of a flag that has some, and folders for one that takes a folder.
func completeFlags(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if values, ok := choices[f.Name]; ok {
			_ = cmd.RegisterFlagCompletionFunc(f.Name, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)) // The flag exists.
		} else if strings.Contains(f.Usage, "`folder`") {
			_ = cobra.MarkFlagDirname(cmd.LocalFlags(), f.Name)
		}
	})
	for _, child := range cmd.Commands() {
		completeFlags(child)
	}
}

// fromCluster completes a command's first argument. A cluster that cannot be asked has no names.
func fromCluster(r *remote, names func(context.Context, *remote) []string) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
		if len(args) > 0 || r.connect() != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), completionWait)
		defer cancel()
		return names(ctx, r), cobra.ShellCompDirectiveNoFileComp
	}
}

func serverNames(ctx context.Context, r *remote) (names []string) {
	status, _ := r.Status(ctx)
	for _, s := range status.Servers {
		names = append(names, s.Name)
	}
	return names
}

func setNames(ctx context.Context, r *remote) (names []string) {
	list, _ := r.Sets(ctx)
	for _, s := range list.Sets {
		names = append(names, s.Name)
	}
	return names
}
