package upgrades_test

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"testing"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/tools/harness"
)

// The fault scenario `upgrade` does this with real collectors and gateways of the last release.
func TestACollectorGetsVerdictsInItsOwnFormat(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "1", "--shards", "1")
	// Formats 4 and 5 write this for a collector of the producer "h" that opens an epoch with the nonce 7.
	open, err := hex.DecodeString("020168010007010000000000000000000000000000000000000000000000000000000000")
	harness.Must(t, err)
	const firstEpoch = "\x02\x01\x01\x01\x00\x00\x00\x00"
	for written, want := range map[int]int{3: http.StatusServiceUnavailable, 4: http.StatusOK, 5: http.StatusOK, format.Current + 1: http.StatusServiceUnavailable} {
		harness.Eventually(t, func() error {
			reply, err := harness.Do(t.Context(), http.MethodPost, c.Query[0]+"/internal/v1/batches", batch.AppendRequest(nil, [][]byte{open}), format.Header, fmt.Sprint(written))
			if err == nil && (reply.StatusCode != want || want == http.StatusOK && reply.Text != firstEpoch) {
				err = fmt.Errorf("format %d gets %d: %q", written, reply.StatusCode, reply.Text)
			}
			return err
		})
	}
}
