package render

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"vouch/internal/wire/apiv1"
)

// servers writes each server's state, and what it holds if that is known.
func servers(w io.Writer, s apiv1.Status) {
	t := newTable(w)
	defer t.Flush()
	t.row("SERVER\tURL\tSTATE\tSAFE TO STOP\tSHARDS")
	for _, server := range slices.SortedFunc(slices.Values(s.Servers), byNumberedName) {
		state := string(server.State)
		safe := "unknown"
		shards := []string{}
		if server.Joining {
			state += ", joining"
		}
		if server.Leaving {
			state += ", leaving"
		}
		if server.Dead {
			state += ", given up"
		} else if server.Slow != "" {
			state += ", slow " + server.Slow
		}
		if p := s.Placement; p != nil {
			if i := slices.IndexFunc(p.Servers, func(o apiv1.ServerPlacement) bool { return o.Name == server.Name }); i >= 0 {
				safe, shards = safety(p.Servers[i]), shardsAmong(p.Servers[i].Streams)
			}
		}
		t.row("%s\t%s\t%s\t%s\t%s", server.Name, server.URL, state, safe, cmp.Or(strings.Join(shards, " "), "-"))
	}
}

// byNumberedName puts server-2 before server-10.
func byNumberedName(a, b apiv1.ServerStatus) int { return byNumber(a.Name, b.Name) }

func byNumber(a, b string) int {
	stemA := strings.TrimRight(a, "0123456789")
	stemB := strings.TrimRight(b, "0123456789")
	return cmp.Or(strings.Compare(stemA, stemB), len(a)-len(b), strings.Compare(a, b))
}

func safety(s apiv1.ServerPlacement) string {
	if s.SafeToStop {
		return "yes"
	}
	return "no: " + s.Risk
}

func shardsAmong(streams []string) (numbers []string) {
	for _, stream := range streams {
		if number, ok := strings.CutPrefix(stream, "shard-"); ok {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// moves writes those under way, and whether the cluster has settled.
func moves(w io.Writer, p apiv1.Placement, damaged bool) {
	t := newTable(w)
	defer t.Flush()
	if len(p.Moves) > 0 {
		t.row("\nMOVING\tFROM\tTO\tLOG\tSTORE")
	}
	for _, m := range p.Moves {
		store := "filling"
		if m.StoreReady {
			store = "ready"
		}
		t.row("%s\t%s\t%s\t%.0f%%\t%s", m.Stream, m.From, m.To, 100*m.Log, store)
	}
	switch {
	case p.Cramped != "":
		t.row("\nNot settled: %s.", p.Cramped)
	case p.MovesDue > 0:
		t.row("\nNot settled: %s, with %s to go.", p.Unsettled, Count(p.MovesDue, "move"))
	case !p.Settled:
		t.row("\nNot settled: %s.", p.Unsettled)
	case slices.ContainsFunc(p.Servers, func(s apiv1.ServerPlacement) bool { return !s.SafeToStop }):
	case damaged:
		t.row("\nSettled: it is safe to stop any one server, but some data is lost.")
	default:
		t.row("\nSettled: every replica is whole, and it is safe to stop any one server.")
	}
}

// zones writes whether the loss of any one would be survived.
func zones(w io.Writer, s apiv1.Status) {
	all := s.Placement.Zones
	if len(all) < 2 {
		if len(s.Servers) > 1 {
			fmt.Fprintln(w, "To survive the loss of a zone, run servers in three and give each its --zone.")
		}
		return
	}
	t := newTable(w)
	defer t.Flush()
	t.row("\nZONE\tSAFE TO LOSE\tSERVERS")
	var fatal []string
	for _, zone := range all {
		safe := "yes"
		if !zone.SafeToLose {
			safe = "no: " + zone.Risk
			fatal = append(fatal, zone.Name)
		}
		t.row("%s\t%s\t%s", zone.Name, safe, strings.Join(serversIn(zone.Name, s.Servers), " "))
	}
	if len(fatal) == 0 {
		t.row("\nThe loss of any one zone would be survived.")
	} else {
		t.row("\nThe loss of %s would not be survived.", strings.Join(fatal, " or "))
	}
}

func serversIn(zone string, servers []apiv1.ServerStatus) (names []string) {
	for _, server := range slices.SortedFunc(slices.Values(servers), byNumberedName) {
		if server.Zone == zone {
			names = append(names, server.Name)
		}
	}
	return names
}

// Losses shows what a recovery gives up.
func Losses(w io.Writer, losses []apiv1.Loss) {
	t := newTable(w)
	t.row("LOG\tLOST ON\tGOES ON FROM\tWHAT IS LOST")
	for _, l := range losses {
		what := fmt.Sprintf("all that was acknowledged after position %d", l.Kept)
		if l.Survivor == "" {
			what = "everything; only a backup has it"
		} else if l.Through > 0 {
			what += ", of " + moment(l.Through)
		}
		if l.Unsure > 0 {
			what += fmt.Sprintf(", and perhaps from position %d on", l.Kept-l.Unsure+1)
		}
		if l.Blanked > 0 {
			what += fmt.Sprintf(", and damaged entries from position %d on", l.Blanked)
		}
		t.row("%s\t%s\t%s\t%s", l.Stream, strings.Join(l.Lost, ", "), cmp.Or(l.Survivor, "nobody"), what)
	}
	t.Flush()
}
