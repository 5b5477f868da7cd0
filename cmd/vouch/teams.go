package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"vouch/internal/cli/render"
	"vouch/internal/wire/apiv1"
)

func teamsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "teams", Args: arguments(0, 0),
		Short:   "List the teams, with their series and limits",
		Example: "  vouch teams",
	}
	r := newRemote(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return showTeams(cmd, r) }
	cmd.AddCommand(setTeamCommand(r), &cobra.Command{
		Use: "delete NAME", Args: arguments(1, 1),
		Short:   "Remove a team, so that its tokens are refused; its series stay",
		Example: "  vouch teams delete payments",
		RunE: func(cmd *cobra.Command, args []string) error {
			t, err := findTeam(cmd, r, args[0])
			if err != nil {
				return err
			} else if t.Selector == "" {
				return fmt.Errorf("there is no team %q; `vouch teams` lists them", t.Name)
			}
			if err := r.DeleteTeam(cmd.Context(), t.Name); err != nil {
				return err
			}
			return showTeams(cmd, r)
		},
	})
	return cmd
}

var teamLimits = []struct {
	flag, usage string
	of          func(*apiv1.Team) *int
}{
	{"max-series", "series that have not ended, whoever sends them; 0 for no limit", func(t *apiv1.Team) *int { return &t.MaxSeries }},
	{"max-samples", "samples a second that its token may push to each gateway; 0 for no limit", func(t *apiv1.Team) *int { return &t.MaxSamples }},
	{"max-exact-samples", "raw samples a second that its queries may read on each server; 0 for no limit", func(t *apiv1.Team) *int { return &t.MaxExact }},
	{"max-queries", "queries at once on each server, and half as many on raw samples; 0 for a quarter of the cores", func(t *apiv1.Team) *int { return &t.MaxQueries }},
	{"max-rules", "rules, and as many declared queries; 0 for 10000", func(t *apiv1.Team) *int { return &t.MaxRules }},
}

func setTeamCommand(r *remote) *cobra.Command {
	cmd := &cobra.Command{
		Use: "set NAME [SELECTOR]", Args: arguments(1, 2),
		Short:   "Make a team, or change its selector or limits; what is not given stays",
		Example: "  vouch teams set payments '{namespace=\"payments\"}'\n  vouch teams set payments --max-series 500000",
		RunE: func(cmd *cobra.Command, args []string) error {
			t, err := findTeam(cmd, r, args[0])
			if err != nil {
				return err
			}
			if len(args) == 2 {
				t.Selector = args[1]
			} else if t.Selector == "" {
				return fmt.Errorf("there is no team %q; give its selector to make it", t.Name)
			}
			for _, limit := range teamLimits {
				if cmd.Flags().Changed(limit.flag) {
					*limit.of(&t), _ = cmd.Flags().GetInt(limit.flag) // It is defined as one.
				}
			}
			if err := r.PutTeam(cmd.Context(), t); err != nil {
				return err
			}
			return showTeams(cmd, r)
		},
	}
	for _, limit := range teamLimits {
		cmd.Flags().Int(limit.flag, 0, limit.usage)
	}
	return cmd
}

// findTeam returns only the name if there is no such team.
func findTeam(cmd *cobra.Command, r *remote, name string) (apiv1.Team, error) {
	teams, err := r.Teams(cmd.Context())
	if i := slices.IndexFunc(teams, func(t apiv1.TeamStatus) bool { return t.Name == name }); i >= 0 {
		return teams[i].Team, nil
	}
	return apiv1.Team{Name: name}, err
}

func showTeams(cmd *cobra.Command, r *remote) error {
	teams, err := r.Teams(cmd.Context())
	if err != nil {
		return err
	}
	return show(cmd, r, teams, render.Teams)
}
