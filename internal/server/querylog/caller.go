package querylog

import (
	"cmp"
	"net"
	"net/http"
	"strings"
	"unicode"

	"vouch/internal/team"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

// These bound what is shown of a query, and of a header.
const maxExprBytes, maxHeaderBytes = 2000, 100

func callerOf(r *http.Request) apiv1.Caller {
	c := apiv1.Caller{
		Team:      teamOf(r),
		Address:   cmp.Or(headerOf(r, apiv1.AddressHeader), r.RemoteAddr),
		Agent:     headerOf(r, apiv1.AgentHeader),
		User:      headerOf(r, apiv1.UserHeader),
		Dashboard: headerOf(r, apiv1.DashboardHeader),
		Panel:     headerOf(r, apiv1.PanelHeader),
	}
	if role := access.GrantOf(r.Context()).Role; role != access.Member {
		c.Role = string(role)
	}
	return c
}

// ClientOf tells apart those who ask, by their host, program and dashboard. A client's connections have different ports.
func ClientOf(r *http.Request) uint64 {
	address := cmp.Or(r.Header.Get(apiv1.AddressHeader), r.RemoteAddr)
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return apiv1.Hash(address + "\n" + r.Header.Get(apiv1.AgentHeader) + "\n" + r.Header.Get(apiv1.DashboardHeader))
}

func teamOf(r *http.Request) string {
	if t := team.Of(r.Context()); t != nil {
		return t.Name
	}
	return ""
}

func headerOf(r *http.Request, name string) string { return shown(r.Header.Get(name), maxHeaderBytes) }

// shown returns a copy of the beginning of a caller's text, on one line and with nothing that a terminal would obey.
func shown(text string, bytes int) string {
	return strings.Clone(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text[:min(len(text), bytes)]))
}
