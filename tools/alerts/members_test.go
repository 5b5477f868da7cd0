package alerts_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/tools/harness"
	"vouch/tools/testkit"
)

// join adds a server, which takes its flags from the cluster, and waits until it has some of the rules.
func (w *ward) join(name string) {
	address := testkit.Address(testkit.Ports(w.t))
	harness.Start(w.t, harness.Vouch(), "server", "--dir", w.t.TempDir(), "--name", name, "--listen", address, "--cores", "2",
		"--join", strings.TrimPrefix(w.Query[2], "http://"))
	harness.Eventually(w.t, func() error {
		reply, err := harness.Do(w.t.Context(), "GET", w.Query[2]+"/api/v1/rules", nil)
		if err == nil && !strings.Contains(reply.Text, fmt.Sprintf(`"server":%q`, name)) {
			err = fmt.Errorf("%s has no rule", name)
		}
		return err
	})
}

func (w *ward) leave(how, name string) {
	_, err := harness.Run(w.t, harness.Vouch(), how, name, "--wait", harness.Timeout.String(), "--server", w.Query[2])
	harness.Must(w.t, err)
}

func TestTheWebhookHearsEveryBeatOnceWhileServersComeAndGo(t *testing.T) {
	w := newWard(t)
	steady := w.startBeats()
	from := time.Now()
	for _, name := range []string{"b", "a", "z"} { // The first two take over as the notifying server.
		w.join(name)
	}
	w.leave("drain", "a")
	w.leave("drain", "server-0")
	w.kill(1)
	w.join("replacement")
	w.leave("remove", "server-1")
	w.wait(4 * time.Second)
	w.await(t, "firing Slow") // The rest can be over before its `for` is.
	w.checkBeats(from, time.Now(), steady)

	up, err := w.Ask(2, "vouch_server_up")
	harness.Must(t, err)
	if got := up.Data.Series; len(got) != 4 || strings.Contains(got.String(), "\n0 @") {
		t.Errorf("the servers are %v", got)
	}
}
