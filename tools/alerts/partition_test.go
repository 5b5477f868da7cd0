package alerts_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"vouch/tools/harness"
)

// cutOffGroup marks the packets of the server that is to be cut off.
const cutOffGroup = "50000"

// ownNetwork runs the test again where its addresses, firewall and mounts touch nobody else. It reports true there.
func ownNetwork(t *testing.T, programs ...string) bool {
	const inside = "VOUCH_OWN_NETWORK"
	if os.Getenv(inside) != "" {
		_, err := harness.Run(t, "ip", "link", "set", "lo", "up")
		harness.Must(t, err)
		return true
	}
	for _, program := range append(programs, "ip") {
		harness.Installed(t, program)
	}
	unshare := []string{"unshare", "--net", "--mount"}
	if os.Geteuid() != 0 {
		unshare = append(unshare, "--map-root-user")
	}
	if output, err := harness.Run(t, append(unshare, "mount", "--bind", "/dev/null", "/etc/resolv.conf")...); err != nil {
		harness.Skip(t, "this machine does not let a test have namespaces of its own: %v %s", err, output)
	}
	t.Parallel()
	again := exec.CommandContext(t.Context(), unshare[0], append(unshare[1:], os.Args[0], fmt.Sprint("-long=", *long), "-test.v", "-test.run", "^"+t.Name()+"$")...)
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), inside+"=1", "no_proxy=*", "NO_PROXY=*", harness.Built()), t.Output(), t.Output()
	harness.Must(t, again.Run())
	return false
}

// mark restarts a server so that cutOff can tell its packets.
func (w *ward) mark(server int) {
	w.kill(server)
	p := w.Process(fmt.Sprint("server-", server))
	p.Argv = append([]string{"setpriv", "--regid", cutOffGroup, "--clear-groups"}, p.Argv...)
	w.revive(server)
}

// cutOff drops all that the marked server sends, except to Alertmanager.
func (w *ward) cutOff() (heal func()) {
	nft := func(rules string) {
		_, err := harness.Run(w.t, "nft", rules)
		harness.Must(w.t, err)
	}
	_, port, _ := strings.Cut(w.address, ":")
	nft("add table ip cut; add chain ip cut out { type filter hook output priority 0; }; " +
		"add rule ip cut out meta skgid " + cutOffGroup + " tcp dport != " + port + " drop")
	return func() { nft("delete table ip cut") }
}

// The notifying server is cut off for longer than it takes to be unknown, with Alertmanager still in its reach.
func TestTheWebhookHearsEveryBeatOnceThroughAPartition(t *testing.T) {
	if !*long || os.Geteuid() != 0 {
		t.Skip("it takes minutes, and root; give -long")
	}
	if !ownNetwork(t) {
		return
	}
	w := newWard(t)
	w.mark(0)
	steady := w.startBeats()
	from := time.Now()
	heal := w.cutOff()
	w.wait(unknownAfter + 45*time.Second)
	if _, err := harness.Do(timeout(t, 2*time.Second), "GET", w.Query[0]+"/-/healthy", nil); err == nil {
		t.Error("the server is not cut off")
	}
	heal()
	awaitReady(t, w.Query[0])
	w.wait(35 * time.Second) // Whatever it still believed, it has sent again by now.
	w.checkBeats(from, time.Now(), steady)
}

func timeout(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}
