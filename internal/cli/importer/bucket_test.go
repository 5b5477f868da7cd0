package importer

import (
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"vouch/internal/storage/backup/place"
)

func TestADownloadKeepsWhatIsWholeAndDropsWhatWasCompactedSince(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	bucket, dir := t.TempDir(), t.TempDir()
	name := func(block int) string { return fmt.Sprintf("%026d", block) }
	write := func(block int, file, content string) {
		path := filepath.Join(bucket, name(block), file)
		must(os.MkdirAll(filepath.Dir(path), 0o700))
		must(os.WriteFile(path, []byte(content), 0o600))
	}
	const blockBytes = 300
	for block := 1; block <= 3; block++ {
		write(block, "meta.json", fmt.Sprintf("%-100s", fmt.Sprintf(`{"minTime": %d000, "maxTime": %d000}`, block, block+1)))
		write(block, "index", strings.Repeat("i", 100))
		write(block, "chunks/000001", strings.Repeat("c", 100))
	}
	from, err := place.Of(t.Context(), bucket)
	must(err)
	site := func() *Site {
		survey, err := SurveyBucket(t.Context(), from, Job{To: math.MaxInt64}, nil)
		must(err)
		return survey.Sites[0]
	}
	for room, until := range map[int64]int64{blockBytes - 1: 999, blockBytes: 1999, 3*blockBytes - 1: 2999, 3 * blockBytes: 3999} {
		if got := site().Fitting(room); got != until {
			t.Errorf("%d bytes have room up to %d, want %d", room, got, until)
		}
	}

	first := site()
	must(first.Download(t.Context(), from, dir, io.Discard))
	must(os.Truncate(filepath.Join(dir, name(2), "index"), 7))
	must(os.Remove(filepath.Join(bucket, name(2), "index")))
	if err := first.Download(t.Context(), from, dir, io.Discard); !strings.Contains(fmt.Sprint(err), "deleted meanwhile") {
		t.Errorf("the download of a block that has gone gives %v", err)
	}
	write(2, deletionMark, "{}")
	second := site()
	if had := second.Downloaded(dir); had != 2*blockBytes {
		t.Errorf("%d bytes are kept", had)
	}
	must(second.Download(t.Context(), from, dir, io.Discard))
	if left, _ := filepath.Glob(filepath.Join(dir, "*")); !slices.Equal(left, []string{filepath.Join(dir, name(1)), filepath.Join(dir, name(3))}) {
		t.Errorf("the folder has %q", left)
	}
}
