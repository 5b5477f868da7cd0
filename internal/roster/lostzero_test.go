package roster

import (
	"bytes"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestSamplesLostAfterAFailureWhoseFirstZeroIsLostAreNamed(t *testing.T) {
	up := labels.FromStrings("__name__", "up", "instance", "a", "job", "j")
	h := &pushedHistory{interval: 15_000, names: []labels.Labels{labels.NewBuilder(up).Set("__name__", "x").Labels(), up}, rows: [][]byte{
		[]byte("11111111Ffff?????1111"),
		[]byte("11111111??00111111111"),
	}}
	if got := h.deliver(t, h.inOrder(), false)[0][8:17]; bytes.ContainsRune(got, ' ') {
		t.Errorf("named %q", got)
	}
}
