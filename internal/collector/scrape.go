package collector

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/internal/collector/uplink"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

const (
	spoolFolder      = "spool"
	targetsFolder    = "targets"
	clusterFile      = "cluster"
	loneRunsFile     = "lone-runs"
	checkedLabelFile = "producer-label-checked" // the same after its checksum, which version 0.2 would take for a part of it
	labelFile        = "producer-label"
	// firstContact is how long a collector that starts waits to be told the producer label and the time.
	firstContact = 2 * time.Second
)

// scrapeTargets has to start even if the cluster is away, and so cannot always ask for the producer
// label or the time. It goes by the label that it last heard, or the default, and by its wall clock,
// and starts over if either proves wrong.
func scrapeTargets(ctx context.Context, cfg Config, link *uplink.Uplink, status *status) error {
	if cfg.Dir == "" {
		return errors.New("scraping needs a folder for the spool; give the collector one")
	}
	if err := status.targets.load(); err != nil {
		return err
	}
	lock, err := lockFolder(cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Release()
	remembered := recallLabel(cfg.Dir)
	select {
	case <-link.Connected():
	case <-time.After(firstContact):
	case <-ctx.Done():
		return nil
	}
	for label := cmp.Or(remembered, link.ProducerLabel(), model.InstanceLabel); ; label = cmp.Or(link.ProducerLabel(), label) {
		earlier := readLoneRuns(cfg.Dir)
		wrong := sync.OnceValue(func() bool { return misdatedRuns(earlier, thisRun(link.Clock(), 0)) != nil })
		assumed := labelled{link, label, link.Clock().Misdated(), earlier, wrong}
		if err := scrapeBy(ctx, cfg, assumed, status); err != nil || ctx.Err() != nil {
			return err
		}
		if err := mendSpool(ctx, cfg, assumed, status.spool.Load()); err != nil {
			return fmt.Errorf("cannot mend the spool: %w", err)
		}
		saveLoneRuns(cfg.Dir, nil)
	}
}

// lockFolder keeps two collectors from sending, and deleting, each other's spooled samples.
func lockFolder(dir string) (fileutil.Releaser, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, fmt.Errorf("cannot use the collector's folder: %w", err)
	}
	lock, _, err := fileutil.Flock(filepath.Join(dir, "lock"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w); stop the collector that uses it, or choose another folder", dir, err)
	}
	return lock, nil
}

// scrapeBy scrapes until ctx ends or the cluster turns out to have another label, or another time.
func scrapeBy(ctx context.Context, cfg Config, link labelled, status *status) error {
	limit := cmp.Or(max(0, cfg.SpoolLimit), DefaultSpoolLimit)
	sp, err := spool.Open(filepath.Join(cfg.Dir, spoolFolder), limit, link.Clock().Now().UnixMilli(), cfg.Logger)
	if err != nil {
		return err
	}
	if err := rememberLabel(cfg.Dir, link.label); err != nil {
		cfg.Logger.Warn("cannot remember the producer label; check that --dir is writable and has room", "err", err)
	}
	if link.ProducerLabel() == "" {
		saveLoneRuns(cfg.Dir, append(slices.Clip(link.earlier), thisRun(link.Clock(), sp.FirstOfThisRun())))
	}
	status.spool.Store(sp)
	streams := stream.Start(link, sp, cfg.Logger)
	streams.SignOff = cfg.SignOff
	streams.Admit = func(map[string]*stream.Scrape) bool {
		return link.Clock().Misdated() == link.misdated // Else it may be dated by either time.
	}
	defer streams.Stop(shutdownGrace)

	var wg sync.WaitGroup
	defer wg.Wait()
	process := ctx
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wg.Go(func() {
		defer cancel()
		for link.ProducerLabel() == "" && pause.Until(ctx, link.Connected(), time.Second) {
			if run := thisRun(link.Clock(), sp.FirstOfThisRun()); run.Suspect && link.Clock().Misdated() == link.misdated { // The wall clock has jumped.
				saveLoneRuns(cfg.Dir, append(slices.Clip(link.earlier), run))
				break
			}
		}
		if link.confirm(ctx) == nil {
			saveLoneRuns(cfg.Dir, nil)
		}
		for link.confirm(ctx) == nil && pause.Until(ctx, link.Misdated(), time.Hour) {
		}
	})
	return status.targets.scrape(ctx, link.label, streams, func() bool { return process.Err() != nil })
}

// recallLabel returns "" at the first start. Either copy of the label may be damaged, and so may the checksum.
func recallLabel(dir string) string {
	checked, _ := os.ReadFile(filepath.Join(dir, checkedLabelFile))
	plain, _ := os.ReadFile(filepath.Join(dir, labelFile))
	plain = bytes.TrimSuffix(plain, []byte("\n")) // An operator may have written it.
	first := checked[min(len(checked), sumLength+1):]
	for _, label := range []string{string(first), string(plain), model.InstanceLabel} {
		sum := withChecksum(label)
		same := 0
		for i := range min(len(checked), sumLength) {
			if checked[i] == sum[i] {
				same++
			}
		}
		if label != "" && same >= sumLength-1 {
			return label
		}
	}
	sum := string(checked[:min(len(checked), sumLength)])
	if label := cmp.Or(mended(first, sum), mended(plain, sum)); label != "" {
		return label
	} else if !utf8.Valid(plain) || bytes.ContainsFunc(plain, unicode.IsControl) { // A guess is better than what is surely wrong.
		return ""
	}
	return string(plain)
}

// mended returns the label that has a checksum and differs from a copy in one byte, or "" if there is none.
func mended(damaged []byte, sum string) string {
	const longest = 256 // A longer text is no label, and would take long to try.
	if len(damaged) > longest {
		return ""
	}
	for i := range damaged {
		label := slices.Clone(damaged)
		for b := range 256 {
			label[i] = byte(b)
			if withChecksum(string(label))[:sumLength] == sum {
				return string(label)
			}
		}
	}
	return ""
}

// sumLength is that of the checksum in withChecksum.
const sumLength = 8

func withChecksum(label string) string {
	return fmt.Sprintf("%08x %s", crc32.ChecksumIEEE([]byte(label)), label)
}

// rememberLabel tells the next run by which label the spool is divided.
func rememberLabel(dir, label string) error {
	return errors.Join(keep(filepath.Join(dir, checkedLabelFile), withChecksum(label)), keep(filepath.Join(dir, labelFile), label))
}

// keep never leaves a file empty, and does not write one that has the text already.
func keep(path, text string) error {
	if old, _ := os.ReadFile(path); string(old) == text {
		return nil
	}
	f, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = f.WriteString(text)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return fileutil.Rename(path+".new", path)
}

// labelled is an uplink for batches that were divided by a certain label, and dated by the clock as it
// was. It sends none unless the cluster agrees.
type labelled struct {
	*uplink.Uplink
	label    string
	misdated int
	earlier  []loneRun
	wrong    func() bool // whether any of those was misdated; asked once the time is known
}

func (l labelled) confirm(ctx context.Context) error {
	select {
	case <-l.Connected():
	case <-ctx.Done():
		return ctx.Err()
	}
	if l.Clock().Misdated() != l.misdated || len(l.earlier) > 0 && l.wrong() {
		return errors.New("they were dated by a clock that has proved wrong")
	}
	if l.ProducerLabel() != l.label {
		return fmt.Errorf("the cluster's producer label is %q, not %q", l.ProducerLabel(), l.label)
	}
	return nil
}

func (l labelled) Send(ctx context.Context, encoded [][]byte) ([]batch.Verdict, error) {
	if err := l.confirm(ctx); err != nil {
		return nil, err
	}
	return l.Uplink.Send(ctx, encoded)
}
