package e2e_test

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/tools/harness"
	"vouch/tools/testkit"
)

func TestAHeldFormatKeepsNewerBatchesOutAndARisenOneStays(t *testing.T) {
	t.Parallel()
	dir, address := t.TempDir(), testkit.Address(testkit.Ports(t))
	run := func(wantFormat, wantStatus int, says string, flags ...string) {
		t.Helper()
		server := harness.Start(t, append([]string{harness.Vouch(), "server", "--dir", dir, "--listen", address, "--shards", "1"}, flags...)...)
		defer server.Stop(syscall.SIGTERM)
		status, err := harness.Run(t, harness.Vouch(), "status", "--server", address, "--wait", "1m")
		harness.Must(t, err)
		harness.Must(t, lacks(status, says))
		send := func(what string, b batch.Batch, headers ...string) {
			reply, err := harness.Do(t.Context(), http.MethodPost, "http://"+address+"/internal/v1/batches", batch.AppendRequest(nil, [][]byte{b.AppendTo(nil)}), headers...)
			harness.Must(t, err)
			if got := reply.Header.Get(format.Header); got != fmt.Sprint(wantFormat) || reply.StatusCode != wantStatus {
				t.Errorf("with %q, the format is %s, and %s gets %d: %s", flags, got, what, reply.StatusCode, reply.Text)
			}
		}
		send("the newest batch", batch.Batch{Producer: "a", Nonce: 1})
		send("a sender in the newest format", batch.Batch{Producer: "a"}, format.Header, fmt.Sprint(format.Newest()))
	}
	run(format.Oldest(), http.StatusServiceUnavailable, "has --hold-format", "--hold-format")
	run(format.Newest(), http.StatusOK, "")
	run(format.Newest(), http.StatusOK, "", "--hold-format")
}
