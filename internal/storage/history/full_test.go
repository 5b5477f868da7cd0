package history

import (
	"bytes"
	"context"
	"io"
	"slices"
	"syscall"
	"testing"
	"time"

	"vouch/internal/storage/backup/place"
)

// A limitedPlace takes no file that would bring all of root beyond a quota, unless that is 0.
type limitedPlace struct {
	place.Place
	root  place.Place
	quota *int64
}

func (p limitedPlace) Within(context.Context) place.Place { return p }

func (p limitedPlace) At(path string) place.Place {
	return limitedPlace{p.Place.At(path), p.root, p.quota}
}

func (p limitedPlace) used() (sum int64) {
	files, _ := p.root.List()
	for _, size := range files {
		sum += size
	}
	return sum
}

func (p limitedPlace) Put(name string, fill func(io.Writer) error) error {
	var file bytes.Buffer
	if err := fill(&file); err != nil {
		return err
	} else if *p.quota > 0 && p.used()+int64(file.Len()) > *p.quota {
		return syscall.ENOSPC
	}
	return p.Place.Put(name, func(w io.Writer) error { _, err := file.WriteTo(w); return err })
}

func TestAFullBucketIsSwept(t *testing.T) {
	root, err := place.Of(t.Context(), t.TempDir())
	must(t, err)
	limited := limitedPlace{root, root, new(int64)}
	s := &sweeping{New(Config{Location: root.String(), Open: func(context.Context, string) (place.Place, error) { return limited, nil }}), t, time.UnixMilli(int64(someDay))}
	expiring, kept := s.object(first, 5), s.object(first, 6)
	s.list(first, "a", List{Position: 10, Objects: []string{expiring, kept}})
	for i, step := range []struct {
		wait         time.Duration
		listed, want []string
	}{
		{0, []string{expiring, kept}, []string{expiring, kept}},
		{2 * time.Hour, []string{kept}, []string{expiring, kept}},
		{59 * time.Minute, []string{kept}, []string{expiring, kept}},
		{time.Minute, []string{kept}, []string{kept}},
	} {
		*limited.quota = limited.used()
		s.list(first, "a", List{Position: 11, Objects: step.listed})
		*limited.quota = limited.used()
		if left, err := s.after(step.wait, 0); err == nil || !slices.Equal(slices.Sorted(slices.Values(left)), step.want) {
			t.Errorf("sweep %d gives %v, and leaves %v", i, err, left)
		}
	}
}
