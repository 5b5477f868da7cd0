package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"vouch/internal/cli/client"
	"vouch/internal/wire/apiv1"
)

func TestABackupFindsAReadyServerOfItsOwnCluster(t *testing.T) {
	type condition struct {
		state   apiv1.State
		history string
	}
	var conditions sync.Map
	all := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		self := strings.Split(r.URL.Path, "/")[1]
		c, _ := conditions.Load(self)
		status := apiv1.Status{Self: self, History: c.(condition).history}
		for _, name := range []string{"a", "b", "c"} {
			status.Servers = append(status.Servers, apiv1.ServerStatus{Name: name, URL: "http://" + r.Host + "/" + name, State: c.(condition).state})
		}
		json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": status})
	}))
	defer all.Close()
	servers := backupServers{given: client.New(all.URL+"/a", nil)}
	f := func(a, b, c condition, want string) {
		t.Helper()
		conditions.Store("a", a)
		conditions.Store("b", b)
		conditions.Store("c", c)
		if found, status, err := servers.find(t.Context()); status.Self != want || !strings.HasSuffix(found.URL, want) || (err != nil) != (want == "") {
			t.Errorf("of %v, %v and %v, it finds %q, %v", a, b, c, found.URL, err)
		}
	}
	ready, cutOff, foreign, starting := condition{apiv1.Ready, "ours/1"}, condition{apiv1.NoMajority, "ours/1"}, condition{apiv1.Ready, "theirs/1"}, condition{}
	f(starting, ready, ready, "")
	f(ready, ready, ready, "a")
	f(cutOff, ready, ready, "b")
	f(starting, foreign, ready, "c")
	f(starting, cutOff, cutOff, "b")
	f(starting, foreign, starting, "")
	f(starting, starting, ready, "c")
}
