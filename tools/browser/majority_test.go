package browser_test

import (
	"net/url"
	"testing"

	"vouch/tools/harness"
)

func TestPagesOfALoneSurvivor(t *testing.T) {
	t.Parallel()
	b := newTab(t)
	c := harness.Up(t, "--shards", "2", "--overdue", "10m", "--max-staleness", "10m")
	pushHistory(t, c)
	c.Kill("server-1")
	c.Kill("server-2")

	b.open(c.Query[0] + "/#/cluster")
	b.expect("main", "A majority is lost", "bring back 1 of server-1, server-2", "waiting for a majority")
	b.screenshot("cluster-no-majority")

	b.open(c.Query[0] + "/#/query?range=900&expr=" + url.QueryEscape(total))
	b.expect(".result", "Refused", "bring back server-1 or server-2")
	b.click("button", "Show what this server has")
	b.expect(".legend", "north", "south")
	b.expect(".result", "not certified")
	b.expect(".certificate", "Not certified", "Unconfirmed")
	b.screenshot("query-unconfirmed")
}
