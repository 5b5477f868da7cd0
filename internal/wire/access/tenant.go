package access

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"vouch/internal/wire/apiv1"
)

// These are the headers as net/http spells them. Spelling them anew for each request would allocate.
var (
	TenantKey       = http.CanonicalHeaderKey(apiv1.TenantHeader)
	ThanosTenantKey = http.CanonicalHeaderKey(apiv1.ThanosTenantHeader)
)

// maxTenant is longer than any team's name.
const maxTenant = 150

// forTenant makes a request that names a tenant, as for Mimir or Thanos, one of the team with that name. Whoever sends that header
// counts on being kept apart, so where it cannot be honoured the request fails. It only ever narrows the grant.
func forTenant(r *http.Request, grant Grant, need Role) (Grant, error) {
	header, names := apiv1.TenantHeader, r.Header[TenantKey]
	if thanos := r.Header[ThanosTenantKey]; thanos != nil {
		header, names = apiv1.ThanosTenantHeader, slices.Concat(thanos, names)
	}
	if len(names) == 0 || need == Anyone { // Those routes have nobody's data.
		return grant, nil
	}
	name := names[0]
	isOther := func(other string) bool { return other != name }
	switch {
	case !slices.Contains(TeamRoles, need):
		return grant, fmt.Errorf("this is about the whole cluster; leave out the header %s", header)
	case name == "" || len(name) > maxTenant || strings.Contains(name, "|") || slices.ContainsFunc(names, isOther):
		return grant, fmt.Errorf("the header %s must name one team, and not %.200q; leave it out for all that the credentials allow", header, strings.Join(names, "|"))
	case slices.ContainsFunc(r.Header.Values(apiv1.TeamHeader), isOther):
		return grant, fmt.Errorf("the headers %s and %s name different teams; send only one", header, apiv1.TeamHeader)
	case grant.Team() != "" && grant.Team() != name:
		return grant, fmt.Errorf("this is team %s's token, but the header %s names %q; leave the header out, or use that team's token", grant.Team(), header, name)
	case need != TeamWrite:
		r.Header.Set(apiv1.TeamHeader, name)
		return grant, nil
	case grant.Role == Host:
		return grant, fmt.Errorf("a host's token cannot write as a team; leave out the header %s, or use the team's write token", header)
	}
	return Grant{Role: TeamWrite, Producer: name, IsTenant: true}, nil
}

// tenantStatus has a sender keep its samples until the mistake is mended. It would drop them at a 4xx.
func tenantStatus(need Role) int {
	if need == TeamWrite {
		return http.StatusServiceUnavailable
	}
	return http.StatusForbidden
}
