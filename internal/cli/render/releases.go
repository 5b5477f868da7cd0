package render

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"vouch/internal/wire/apiv1"
)

// Releases writes what the servers that answer run, and how far an upgrade has come.
func Releases(w io.Writer, s apiv1.Status) {
	running := map[string][]string{}
	for _, server := range slices.SortedFunc(slices.Values(s.Servers), byNumberedName) {
		if server.Release != "" {
			running[server.Release] = append(running[server.Release], server.Name)
		}
	}
	for _, release := range slices.Sorted(maps.Keys(running)) {
		fmt.Fprintf(w, "Release %s runs on %s.\n", release, strings.Join(running[release], ", "))
	}
	switch u := s.Upgrade; {
	case u == nil:
		fmt.Fprintf(w, "The cluster is in format %d, and no upgrade is pending.\n", s.Format)
	case u.Finalizing && u.WaitsFor != nil:
		fmt.Fprintf(w, "The upgrade to format %d is being finalized, and cannot be undone. It waits while %s.\n", u.To, u.Obstacles())
	case u.Finalizing:
		fmt.Fprintf(w, "The upgrade to format %d is being finalized, and cannot be undone.\n", u.To)
	case u.WaitsFor != nil:
		fmt.Fprintf(w, "An upgrade from format %d to %d is pending, and any server may go back. It cannot be finalized while %s.\n", u.From, u.To, u.Obstacles())
	default:
		fmt.Fprintf(w, "An upgrade from format %d to %d is pending, and any server may go back, until `vouch upgrade finalize`.\n", u.From, u.To)
	}
}
