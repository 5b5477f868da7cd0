package helm_test

import (
	"os/exec"
	"strings"
	"testing"

	"vouch/tools/harness"
)

func TestValuesReachThePodsThatTheyAreFor(t *testing.T) {
	helm := harness.Installed(t, "helm")
	const byRack = "servers: {affinity: {podAntiAffinity: {requiredDuringSchedulingIgnoredDuringExecution: [{topologyKey: rack}]}}}"
	for _, c := range []struct {
		values, text string
		times        int
	}{
		{byRack, `"topologyKey":"kubernetes.io/hostname"`, 2},
		{byRack, `"topologyKey":"rack"`, 2},
		{"servers: {added: 1, flags: [--restore=/backup]}", "--restore=", 1},
		{"{}", "hostPath:", 1},
		{"{}", "/var/lib/vouch-receipt", 2}, // A gateway's --dir, and its volume.
		{"collectors: {spoolOnNode: false}", "hostPath:", 0},
	} {
		command := exec.Command(helm, "template", release, "vouch", "--set", "open=true,image.repository=vouch", "--values", "-")
		command.Stdin = strings.NewReader(c.values)
		out, err := command.CombinedOutput()
		if got := strings.Count(string(out), c.text); err != nil || got != c.times {
			t.Errorf("%s gives %s %d times: %v %.300s", c.values, c.text, got, err, out)
		}
	}
}
