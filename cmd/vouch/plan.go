package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/planfile"
	"vouch/internal/cli/render"
	"vouch/internal/wire/apiv1"
)

func planCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "plan", Args: arguments(0, 0),
		Short: "Declare recurring queries, and see where their answers will come from",
		Long: `Queries that keep coming are planned without being asked for. Declaring them, in named sets,
has their summaries ready before anyone looks.`,
		Example: "  vouch plan apply tallowmere examples/tallowmere-dashboard.json\n  vouch plan show",
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	r := newRemote(cmd)
	cmd.AddCommand(applyCommand(r), explainCommand(r), showCommand(r), deleteCommand(r), learnedCommand(r), dropCommand(r))
	return cmd
}

// reader is the flags that say how to read files of queries.
type reader struct {
	options   planfile.Options
	variables []string
}

func newReader(cmd *cobra.Command) *reader {
	in := &reader{}
	cmd.Flags().StringArrayVar(&in.variables, "var", nil, "`name=value` for a dashboard's variable; repeat it for several values")
	durationVar(cmd.Flags(), &in.options.Range, "range", "the time range that dashboards are viewed at, if not their saved one")
	return in
}

// each reads the files one by one.
func (in *reader) each(cmd *cobra.Command, files []string) ([]planfile.Found, error) {
	in.options.Variables = map[string][]string{}
	for _, v := range in.variables {
		name, value, ok := strings.Cut(v, "=")
		if !ok {
			return nil, fmt.Errorf("--var %s has no value; write --var name=value", v)
		}
		in.options.Variables[name] = append(in.options.Variables[name], value)
	}
	all := make([]planfile.Found, len(files))
	queries := 0
	for i, file := range files {
		content, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		if err := all[i].Add(content, in.options); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		for _, why := range all[i].Skipped {
			cmd.PrintErrln("Skipped", why)
		}
		queries += len(all[i].Queries)
	}
	if len(files) > 0 && queries == 0 {
		return nil, errors.New("found no query; give Grafana dashboards, Prometheus rule files or a set's JSON")
	}
	return all, nil
}

// read returns the queries of all the files, each only once.
func (in *reader) read(cmd *cobra.Command, files []string) ([]apiv1.Declared, error) {
	all, err := in.each(cmd, files)
	return planfile.Queries(all), err
}

func applyCommand(r *remote) *cobra.Command {
	cmd := &cobra.Command{
		Use: "apply SET FILE...", Args: arguments(2, -1),
		Short: "Make a set hold the queries of Grafana dashboards and Prometheus rule files",
		Example: `  vouch plan apply tallowmere examples/tallowmere-dashboard.json examples/tallowmere-rules.yml
  vouch plan apply regions examples/tallowmere-dashboard.json --var region=north --var region=coast`,
	}
	in := newReader(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		queries, err := in.read(cmd, args[1:])
		if err != nil {
			return err
		}
		version, err := r.PutSet(cmd.Context(), args[0], apiv1.Set{Queries: queries})
		if err != nil {
			return err
		}
		return show(cmd, r, version, func(w io.Writer, v apiv1.Version) {
			fmt.Fprintf(w, "Plan %d has the set %q, of %s. `vouch plan show` follows its backfill.\n", v.Version, args[0], render.Count(len(queries), "query"))
		})
	}
	return cmd
}

func explainCommand(r *remote) *cobra.Command {
	cmd := &cobra.Command{
		Use: "explain {'PROMQL' | FILE}...", Args: arguments(1, -1),
		Short: "Say where each query's answers will come from, why, and at what cost",
		Long:  "A dashboard's variable that has neither a saved value nor a --var gets a stand-in. The cost then counts only the series that match that.",
		Example: `  vouch plan explain 'quantile(0.9, dispatch_queue_parcels)'
  vouch plan explain examples/tallowmere-dashboard.json`,
	}
	in := newReader(cmd)
	in.options.StandIns = true
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var files []string
		var set apiv1.Set
		for _, arg := range args {
			if slices.Contains([]string{".json", ".yml", ".yaml", ".rules"}, filepath.Ext(arg)) {
				files = append(files, arg)
			} else {
				set.Queries = append(set.Queries, apiv1.Declared{Expr: arg, Range: apiv1.Duration(in.options.Range)})
			}
		}
		queries, err := in.read(cmd, files)
		if err != nil {
			return err
		}
		set.Queries = append(set.Queries, queries...)
		all, err := r.Explain(cmd.Context(), set)
		if err != nil {
			return err
		}
		return show(cmd, r, all, render.Explanations)
	}
	return cmd
}

func showCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use: "show [SET]", Args: arguments(0, 1), ValidArgsFunction: fromCluster(r, setNames),
		Short:   "Show the plan and its sets, or one set's queries",
		Example: "  vouch plan show\n  vouch plan show tallowmere --json > tallowmere.json",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if len(args) == 1 {
				set, err := r.Set(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				return show(cmd, r, set, render.Set)
			}
			type whole struct {
				apiv1.Rollout
				apiv1.SetList
			}
			var p whole
			if p.Rollout, err = r.Rollout(cmd.Context()); err != nil {
				return err
			}
			if p.SetList, err = r.Sets(cmd.Context()); err != nil {
				return err
			}
			return show(cmd, r, p, func(w io.Writer, p whole) {
				render.Rollout(w, p.Rollout)
				render.Sets(w, p.SetList)
			})
		},
	}
}

func deleteCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use: "delete SET", Args: arguments(1, 1), ValidArgsFunction: fromCluster(r, setNames),
		Short:   "Take a set out of the plan",
		Example: "  vouch plan delete tallowmere",
		RunE: func(cmd *cobra.Command, args []string) error {
			version, err := r.DeleteSet(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return show(cmd, r, version, func(w io.Writer, v apiv1.Version) {
				fmt.Fprintf(w, "Plan %d has no set %q.\n", v.Version, args[0])
			})
		},
	}
}

func learnedCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use: "learned [TEXT]", Args: arguments(0, 1),
		Short:   "List the queries that were planned because they recur, or those that contain a text",
		Example: "  vouch plan learned\n  vouch plan learned dispatch_queue_parcels",
		RunE: func(cmd *cobra.Command, args []string) error {
			list, err := r.Learned(cmd.Context(), strings.Join(args, ""), 1000)
			if err != nil {
				return err
			}
			return show(cmd, r, list, render.Learned)
		},
	}
}

func dropCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use: "drop ID", Args: arguments(1, 1),
		Short:   "Take a learned query out of the plan, and keep it out for a day",
		Example: "  vouch plan drop 5f1c9a0e7b3d2468",
		RunE: func(cmd *cobra.Command, args []string) error {
			version, err := r.DropLearned(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return show(cmd, r, version, func(w io.Writer, v apiv1.Version) {
				fmt.Fprintf(w, "Plan %d does not have the learned query %s. It is answered from raw samples, unless a set declares it.\n", v.Version, args[0])
			})
		},
	}
}
