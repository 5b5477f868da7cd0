package render

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"vouch/internal/wire/apiv1"

	"github.com/prometheus/common/model"
)

// Replicas says how safe an acknowledged sample is.
func Replicas(n int) string {
	if n == 1 {
		return "One server keeps one replica of each sample: losing its disk loses the data."
	}
	return fmt.Sprintf("The log keeps %d replicas of each sample, and syncs a majority of them before it acknowledges.", n)
}

// Damage has a sentence for each shard that has lost samples, and for each server that lacks files of archives.
func Damage(servers []apiv1.Status) (all []string) {
	for _, s := range servers {
		if s.ArchiveFilesMissing > 0 {
			all = append(all, s.Self+" has lost files of recording rules' archives, and no server that it reaches has them; see VouchArchiveFailing in the runbook")
		}
		if s.Store == nil {
			continue
		}
		for _, shard := range s.Store.Shards {
			if shard.Lost > 0 {
				all = append(all, fmt.Sprintf("shard %d has lost samples to damage on every replica; see VouchDataLost in the runbook", shard.Shard))
			}
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Status writes the servers, their states and shards, the moves between them, and their Damage.
func Status(w io.Writer, s apiv1.Status, damage []string) {
	if s.WaitsFor != "" {
		fmt.Fprintf(w, "%s.\n\n", s.WaitsFor)
	}
	if disks := s.DiskTrouble(); disks != "" {
		fmt.Fprintf(w, "T%s.\n\n", disks[1:])
	}
	if s.Outages != nil {
		fmt.Fprintf(w, "%s\nIf they are running, mend the network to %s. If their disks are gone, see /runbook/unavailable.\n\n", s.Outages.Sentence(), s.Self)
	}
	servers(w, s)
	if s.Placement != nil {
		moves(w, *s.Placement, len(damage) > 0)
		zones(w, s)
	}
	Releases(w, s)
	t := newTable(w)
	defer t.Flush()
	if s.Store != nil {
		for _, halt := range s.Store.Halts {
			t.row("Warning: the cluster is halted for the final backup in %s, and takes no samples. Restore that once it is whole, or run `vouch resume`.", apiv1.BackupOf(halt))
		}
		for _, shard := range s.Store.Shards {
			isWell := shard.State == apiv1.ShardServing || shard.State == apiv1.ShardMirrored
			isExplained := shard.State == apiv1.ShardNoMajority || shard.State == apiv1.ShardUnwritable // by the first lines
			if !isWell && !isExplained {
				t.row("Shard %d of %s is %s. %s", shard.Shard, s.Self, shard.State, shard.Error)
			}
		}
	}
	if s.TimeUnknown != "" {
		t.row("%s does not know the time: %s.", s.Self, s.TimeUnknown)
	}
	for _, warning := range slices.Concat(damage, s.LostEdits, s.MuteServers) {
		t.row("Warning: %s.", warning)
	}
	for _, f := range s.WrongClocks {
		t.row("Warning: %s.", f)
	}
	t.row("\n%s, by the label %q. %s", Count(s.Shards, "shard"), s.ProducerLabel, Replicas(s.Replicas))
}

// Rollout writes how far the plan has got.
func Rollout(w io.Writer, r apiv1.Rollout) {
	fmt.Fprintf(w, "Plan %d is active: %s in %s, with %s of summaries.\n", r.Active, Count(r.Views, "view"), Count(r.Definitions, "definition"), Bytes(r.Bytes))
	if r.RollingOut != nil {
		fmt.Fprintf(w, "Plan %d is rolling out, with %s to go.\n", *r.RollingOut, Count(r.CollectorsBehind, "collector"))
	}
	if r.Backfilling {
		fmt.Fprintln(w, "History is being backfilled.")
	}
}

// Fleet writes how many producers are in each state, and those that are listed.
func Fleet(w io.Writer, f apiv1.Fleet) {
	t := newTable(w)
	defer t.Flush()
	var counts []string
	for _, state := range slices.Sorted(maps.Keys(f.States)) {
		counts = append(counts, fmt.Sprintf("%d %s", f.States[state], state))
	}
	if len(counts) == 0 {
		counts = []string{"none yet"}
	}
	t.row("Producers: %s.", strings.Join(counts, ", "))
	if f.Incomplete > 0 {
		t.row("Warning: samples of %s are missing now, so answers may be withheld.", Count(f.Incomplete, "producer"))
	}
	if len(f.Producers) > 0 {
		t.row("\nPRODUCER\tSTATE\tLAST SAMPLE\tLABELS")
	}
	for _, p := range f.Producers {
		state := cmp.Or(p.Lacking, p.State)
		if len(p.LackingMetrics) > 0 {
			state += fmt.Sprintf(", as in %.100s", strings.Join(p.LackingMetrics, ", "))
		}
		t.row("%s\t%s\t%s\t%s", p.ID, state, moment(p.Through), p.Labels)
	}
}

// Sets writes the names and sizes of the declared sets.
func Sets(w io.Writer, list apiv1.SetList) {
	if len(list.Sets) == 0 {
		fmt.Fprintln(w, "No set is declared. Queries that recur are planned all the same.")
		return
	}
	t := newTable(w)
	defer t.Flush()
	t.row("\nSET\tQUERIES")
	for _, s := range list.Sets {
		t.row("%s\t%d", s.Name, s.Queries)
	}
}

// Learned writes learned queries.
func Learned(w io.Writer, list apiv1.LearnedList) {
	if list.Count == 0 {
		fmt.Fprintln(w, "No such query has been learned.")
		return
	}
	t := newTable(w)
	t.row("ID\tSTATE\tUNTIL\tSTEP\tRANGE\tQUERY")
	for _, q := range list.Queries {
		expr := fmt.Sprintf("%.200s", oneLine(q.Expr))
		if q.Reason != "" {
			expr += "  (" + q.Reason + ")"
		}
		t.row("%s\t%s\t%s\t%s\t%s\t%s", q.ID, q.State, q.Until.Local().Format("Jan 2 15:04"), model.Duration(q.Step), model.Duration(q.Range), expr)
	}
	t.Flush()
	if more := list.Count - len(list.Queries); more > 0 {
		fmt.Fprintf(w, "and %d more; give part of a query to narrow the list.\n", more)
	}
}

// Set writes a set's queries.
func Set(w io.Writer, set apiv1.Set) {
	t := newTable(w)
	defer t.Flush()
	t.row("STEP\tRANGE\tQUERY")
	for _, q := range set.Queries {
		span := "instant"
		if q.Range > 0 {
			span = model.Duration(q.Range).String()
		}
		t.row("%s\t%s\t%s", model.Duration(q.Step), span, oneLine(q.Expr))
	}
}

// Explanations writes where each query's answers will come from, why, and at what cost.
func Explanations(w io.Writer, all apiv1.Explanations) {
	t := newTable(w)
	defer t.Flush()
	summarized := 0
	for _, e := range all.Queries {
		if e.Source == "summary" {
			summarized++
		}
		t.row("%s\n  %s\t%s", oneLine(e.Expr), e.Source, e.Reason)
		for _, d := range e.Definitions {
			t.row("  definition\t%s", d)
		}
		if len(e.Definitions) > 0 {
			t.row("  cost\t%d series of %s, %s a step, %s in each replica", e.Series, Count(e.Producers, "producer"), Count(e.RowsPerStep, "row"), Bytes(e.Bytes))
		}
		t.row("")
	}
	t.row("Summaries will answer %d of %s.", summarized, Count(len(all.Queries), "query"))
}

func oneLine(expr string) string { return strings.Join(strings.Fields(expr), " ") }

// Bytes writes a size.
func Bytes(bytes int64) string {
	if bytes < 1<<20 {
		return fmt.Sprintf("%.0f KiB", float64(bytes)/(1<<10))
	}
	if bytes >= 1<<30 {
		return fmt.Sprintf("%.1f GiB", float64(bytes)/(1<<30))
	}
	return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20))
}
