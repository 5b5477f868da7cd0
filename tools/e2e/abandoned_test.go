package e2e_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"vouch/tools/harness"
)

// post leaves a request with a node, which need not be running.
func post(t *testing.T, node, method, path, body string) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(node, "http://"))
	harness.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", method, path, conn.RemoteAddr(), len(body), body)
	harness.Must(t, err)
	return conn
}

func TestChangesThatWereGivenUpAreNotMadeWhenANodeWakes(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "4", "--shards", "2")
	declareCounts(t, c)
	allowDeletion(t, c)
	pushOneByOne(t, c, "lost", 5)
	const deletion = "admin/tsdb/delete_series?match[]=lost"
	changes := [][3]string{
		{"POST", deletion},
		{"PUT", "plan/sets/abandoned", `{"queries": [{"expr": "sum(x)"}]}`},
		{"PUT", "rules/files/abandoned", "groups: [{name: g, rules: [{record: r, expr: x}]}]"},
		{"POST", "servers/server-3/drain"},
	}
	nodes := map[string]string{"server-0": c.Query[0], "gateway-0": c.Push[0]}
	var kept []net.Conn // as by a proxy whose own client has gone
	for name, url := range nodes {
		harness.Must(t, syscall.Kill(c.Process(name).Pid, syscall.SIGSTOP))
		time.Sleep(time.Second) // Its threads stop one by one.
		for _, change := range changes {
			for range 4 {
				post(t, url, change[0], "/api/v1/"+change[1], change[2]).Close()
			}
			kept = append(kept, post(t, url, change[0], "/api/v1/"+change[1], change[2]))
		}
	}
	harness.Eventually(t, func() error {
		reply, err := harness.Do(t.Context(), "POST", c.Query[1]+"/api/v1/"+deletion, nil)
		if err != nil {
			return err
		}
		return lacks(reply.Status, "204")
	})
	for name := range nodes {
		harness.Must(t, syscall.Kill(c.Process(name).Pid, syscall.SIGCONT))
	}
	pushOneByOne(t, c, "lost", 2)
	for _, conn := range kept {
		harness.Must(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		harness.Must(t, err)
		if reply.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%s has answered an old request with %s", conn.RemoteAddr(), reply.Status)
		}
	}
	awaitSettled(t, c)
	firstCountIs(t, c, "lost", 2)
	for _, list := range []string{"plan/sets", "rules/files"} {
		if text := askRaw(t, c.Query[1], list); strings.Contains(text, "abandoned") {
			t.Errorf("%s has %s", list, text)
		}
	}
	harness.Must(t, lacks(askRaw(t, c.Query[1], "status/cluster"), "server-3"))
}

// The files of a server that was paused may be older than those which another has loaded meanwhile.
func TestAReloadThatWasGivenUpIsNotMadeWhenItsServerWakes(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1", "--rules", harness.File(t, "rules.yml", "groups: []"))
	harness.Must(t, syscall.Kill(c.Process("server-0").Pid, syscall.SIGSTOP))
	time.Sleep(time.Second) // Its threads stop one by one.
	conn := post(t, c.Query[0], "POST", "/-/reload", "")
	time.Sleep(4 * time.Second)
	harness.Must(t, syscall.Kill(c.Process("server-0").Pid, syscall.SIGCONT))
	harness.Must(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	harness.Must(t, err)
	text, _ := io.ReadAll(reply.Body)
	harness.Must(t, lacks(string(text), "nothing was changed"))
}
