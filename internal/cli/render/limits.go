package render

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"vouch/internal/wire/apiv1"
)

var teamResources = []apiv1.Resource{apiv1.TeamSeries, apiv1.TeamSamples, apiv1.TeamExact, apiv1.TeamQueries, apiv1.TeamRules, apiv1.TeamDeclared}

// Limits are what the servers and the teams use. A team's use is the highest that any server sees.
type Limits struct {
	Servers        map[string]uses   `json:"servers"`
	Teams          map[string]uses   `json:"teams,omitempty"`
	RefusedOfTeams map[string]uint64 `json:"refused_of_teams,omitempty"` // samples, since the servers started
	SamplesRefused string            `json:"samples_refused,omitempty"`
}

type uses = map[apiv1.Resource]apiv1.ResourceUse

// LimitsOf joins the servers' own accounts.
func LimitsOf(servers []apiv1.Status) Limits {
	l := Limits{Servers: map[string]uses{}, Teams: map[string]uses{}, RefusedOfTeams: refusedOfTeams(servers)}
	for _, s := range servers {
		if len(s.SamplesRefused) > len(l.SamplesRefused) { // Only a shard's owners add why.
			l.SamplesRefused = s.SamplesRefused
		}
		for _, u := range s.Uses {
			owners, name := l.Servers, s.Self
			if u.Team != "" {
				owners, name = l.Teams, u.Team
			}
			if owners[name] == nil {
				owners[name] = uses{}
			}
			if u.Used >= owners[name][u.Resource].Used {
				owners[name][u.Resource] = u
			}
		}
	}
	return l
}

// refusedOfTeams takes of each shard the replica that has counted most, since each counts every sample.
func refusedOfTeams(servers []apiv1.Status) map[string]uint64 {
	type part struct {
		team  string
		shard int
	}
	most, sums := map[part]uint64{}, map[string]uint64{}
	for _, s := range servers {
		for _, r := range s.TeamRefusals {
			most[part{r.Team, r.Shard}] = max(most[part{r.Team, r.Shard}], r.Samples)
		}
	}
	for p, samples := range most {
		sums[p.team] += samples
	}
	return sums
}

// WriteLimits writes a table of the servers, one of the teams, and every warning.
func WriteLimits(w io.Writer, l Limits) {
	var warnings []string
	write := func(heading string, owners map[string]uses, columns []apiv1.Resource, counts ...map[string]uint64) {
		if len(owners) == 0 {
			return
		}
		t := newTable(w)
		defer t.Flush()
		t.row("\n%s", heading)
		for _, name := range slices.SortedFunc(maps.Keys(owners), byNumber) {
			cells := []string{name}
			for _, resource := range columns {
				cells = append(cells, useOfLimit(owners[name][resource]))
			}
			for _, resource := range append(slices.Clip(columns), apiv1.TeamSelector) {
				if u := owners[name][resource]; u.Warning != "" {
					warnings = append(warnings, u.Warning)
				}
			}
			for _, column := range counts {
				cells = append(cells, fmt.Sprint(column[name]))
			}
			t.row("%s", strings.Join(cells, "\t"))
		}
	}
	write("SERVER\tMEMORY FOR SERIES\tDISK\tCORES", l.Servers, []apiv1.Resource{apiv1.Memory, apiv1.Disk, apiv1.Cores})
	write("TEAM\tSERIES\tSAMPLES/S\tEXACT/S\tQUERIES\tRULES\tDECLARED\tREFUSED SAMPLES", l.Teams, teamResources, l.RefusedOfTeams)
	for _, warning := range warnings {
		fmt.Fprintf(w, "Warning: %s.\n", warning)
	}
	if l.SamplesRefused != "" {
		fmt.Fprintf(w, "Warning: %s\n", l.SamplesRefused)
	}
}

func useOfLimit(u apiv1.ResourceUse) string {
	amount := func(n float64) string { return fmt.Sprintf("%.0f", n) }
	switch u.Resource {
	case apiv1.Memory, apiv1.Disk:
		amount = func(n float64) string { return Bytes(int64(n)) }
	case apiv1.Cores:
		amount = func(n float64) string { return fmt.Sprintf("%.3g", math.Round(n*10)/10) }
	}
	if u.Limit == 0 {
		return amount(u.Used)
	}
	return fmt.Sprintf("%s of %s (%s)", amount(u.Used), amount(u.Limit), cmp.Or(reached[u.Level], fmt.Sprintf("%.0f%%", 100*u.Used/u.Limit)))
}

var reached = map[apiv1.Level]string{apiv1.Full: "full", apiv1.Failing: "failing"}
