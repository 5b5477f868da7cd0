package browser_test

import (
	"testing"

	"vouch/tools/harness"
)

// The replies are a real server's. Each case alters them on their way into the page, as a trouble would.
func TestTheClusterTabsHeadlineTellsTheWorstTrouble(t *testing.T) {
	t.Parallel()
	b, c := newTab(t), harness.Up(t, "--nodes", "1", "--shards", "2")
	const (
		stopped   = `own.store.shards[1].state = other.store.shards[1].state = 'failed';`
		damaged   = `other.store.shards[0].lost = 1;`
		unready   = `other.servers[0].state = 'starting';`
		archives  = `other.archive_files_missing = 3;`
		unsettled = `cluster.placement.unsettled = 'a replica is moving';`
		refused   = `other.refused_lately = {stale: 1};`
		near      = `other.uses = [{resource: 'memory', used: 8, limit: 10, level: 'near', warning: 'w'}];`
		full      = `other.uses = [{resource: 'memory', used: 11, limit: 10, level: 'full', warning: 'w'}];`
	)
	for _, tc := range []struct{ troubles, tone, title string }{
		{"", "good", "All 2 servers are ready"},
		{near, "warn", "A limit is near"},
		{full + unready + refused, "bad", "Memory is full on 1 server"},
		{refused, "warn", "Queries were refused in the last minute"},
		{refused + unsettled, "warn", "The cluster is settling"},
		{refused + unsettled + archives, "bad", "Files of archives are lost"},
		{refused + unsettled + unready, "warn", "1 of 2 servers is not ready"},
		{damaged, "bad", "Samples of 1 shard are lost"},
		{damaged + unready + archives, "bad", "Samples of 1 shard are lost"},
		{damaged + stopped, "bad", "1 of 2 shards cannot be read"},
	} {
		b.open(c.Query[0] + "/#/plan")
		b.expect(".headline")
		_, err := eval[bool](b, `(async () => {
			const real = fetch, dataOf = async path => (await (await real(path)).json()).data;
			const cluster = await dataOf('api/v1/status/cluster'), reports = await dataOf('api/v1/status/servers');
			const own = reports[0].data, other = structuredClone(own);
			other.servers[0].name = 'other';
			cluster.servers.push(other.servers[0]);
			reports.push({server: 'other', data: other});
			cluster.placement = {servers: [], moves: []};
			own.refused_lately = other.refused_lately = {};
			own.uses = other.uses = [];
			%s
			const played = {'api/v1/status/cluster?': cluster, 'api/v1/status/servers?': reports};
			window.fetch = async (path, options) => (played[path] ? Response.json({data: played[path]}) : real(path, options));
			location.hash = '#/cluster';
			return true;
		})()`, tc.troubles)
		harness.Must(t, err)
		b.expect(".headline."+tc.tone, tc.title)
	}
}
