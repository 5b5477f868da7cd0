package query_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/storage/history"
)

func TestADamagedReceiptInTheBucketIsNoWitness(t *testing.T) {
	bucket, founding, saved := querytest.New(t, 1, epoch).Bucket, history.Founding{Cluster: "c", At: 1}, []string{"00ff17", "00ff42"}
	if err := bucket.SaveReceipts(t.Context(), founding, "s", saved); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(bucket.Location(), "c/receipts/1/s.txt")
	sound, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := bucket.Receipts(t.Context(), founding); !slices.Equal(got, saved) {
		t.Fatal(got, err)
	}
	for i := range sound {
		flipped := slices.Clone(sound)
		flipped[i] ^= 1
		if err := os.WriteFile(path, flipped, 0o666); err != nil {
			t.Fatal(err)
		}
		got, err := bucket.Receipts(t.Context(), founding)
		if err != nil || slices.ContainsFunc(got, func(receipt string) bool { return !slices.Contains(saved, receipt) }) {
			t.Errorf("%q gives %q, %v", flipped, got, err)
		}
	}
}
