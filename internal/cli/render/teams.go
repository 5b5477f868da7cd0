package render

import (
	"fmt"
	"io"

	"vouch/internal/wire/apiv1"
)

// Teams writes each team's selector, series and limits.
func Teams(w io.Writer, teams []apiv1.TeamStatus) {
	if len(teams) == 0 {
		fmt.Fprintln(w, "There are no teams. Make one with `vouch teams set`.")
		return
	}
	t := newTable(w)
	defer t.Flush()
	t.row("TEAM\tSERIES\tMAX SERIES\tMAX SAMPLES/S\tMAX EXACT/S\tMAX QUERIES\tMAX RULES\tSELECTOR")
	for _, team := range teams {
		t.row("%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s", team.Name, team.Series,
			orDash(team.MaxSeries), orDash(team.MaxSamples), orDash(team.MaxExact), orDash(team.MaxQueries), orDash(team.MaxRules), team.Selector)
	}
}

func orDash(n int) string {
	if n == 0 {
		return "-"
	}
	return fmt.Sprint(n)
}
