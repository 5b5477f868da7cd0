// Package access decides who may do what. One authority per cluster signs everything:
//
//	a server's certificate   makes it a member, at both ends of a connection
//	a gateway's certificate  lets it serve TLS, and nothing else
//	a token                  states a role and, for a host or a team, which one
//
// So a node checks any credential with the authority's public certificate alone, and no node can
// make one. Each holder gets a folder, which Load reads and an Authority writes.
package access

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"vouch/internal/wire/batch"
)

// A Role is what a credential is for.
type Role string

// The roles.
const (
	Anyone Role = ""       // has shown nothing
	Read   Role = "read"   // asks queries, and sees plans, rules and status
	Write  Role = "write"  // sends samples for any producer
	Host   Role = "host"   // sends samples for one producer, and for its ports
	Admin  Role = "admin"  // reads, and changes plans, rules and the roster
	Member Role = "member" // is a server of the cluster; no token has this role

	// A team's roles will do only where a route asks for them by name, so a route that knows nothing of teams
	// refuses them. So does a node of an older version, as it would not a further claim.
	TeamRead  Role = "team-read"  // is Read for one team's series and rules
	TeamWrite Role = "team-write" // pushes that team's series to a gateway
	TeamAdmin Role = "team-admin" // reads, and changes that team's rule files and plan sets
)

// TeamRoles are those that each team has a token for.
var TeamRoles = []Role{TeamRead, TeamWrite, TeamAdmin}

// OfTeam returns the role that is Read, Write or Admin for one team.
func (r Role) OfTeam() Role { return "team-" + r }

// includes reports whether a role may do all that a lesser one may.
func (r Role) includes(lesser Role) bool {
	switch lesser {
	case Read, TeamAdmin:
		return r == Admin
	case Host:
		return r == Write
	case TeamRead:
		return r == Read || r == Admin || r == TeamAdmin
	case TeamWrite:
		return r == Write || r == Host
	}
	return false
}

// A Grant is what the sender of a request has proved.
type Grant struct {
	Role     Role
	Producer string // a Host's. With a team's role it is the team, which is one sender as a host is
	IsTenant bool   // a header has named the team of a push, whose series may then lack the team's labels
}

// Team returns the name of the team that the grant is confined to, or "".
func (g Grant) Team() string {
	if slices.Contains(TeamRoles, g.Role) {
		return g.Producer
	}
	return ""
}

// Has reports whether the grant will do where a role is needed.
func (g Grant) Has(need Role) bool {
	return need == Anyone || g.Role == need || g.Role == Member || g.Role.includes(need)
}

// MayWrite explains why the grant does not cover a producer's samples, if it does not.
func (g Grant) MayWrite(producer string) error {
	if g.Has(Write) || g.Role == Host && (g.Producer == producer || g.Producer == batch.HostOf(producer)) {
		return nil
	}
	return fmt.Errorf("this token writes only producer %.200q, with any port, not %.200q; correct the producer label, or use that producer's token", g.Producer, producer)
}

type grantKey struct{}

// WithGrant returns the request as from a sender with that grant.
func WithGrant(r *http.Request, g Grant) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), grantKey{}, g))
}

// GrantOf returns the grant of the request that ctx belongs to. On a port that checks nothing,
// everyone may do everything.
func GrantOf(ctx context.Context) Grant {
	if g, ok := ctx.Value(grantKey{}).(Grant); ok {
		return g
	}
	return Grant{Role: Member}
}
