package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/backup/place"
)

const (
	metaFile = "meta.json"
	// deletionMark is written after the block that replaces its own, whose name sorts later. So no listing has only the mark.
	deletionMark = "deletion-mark.json"
	metasAtOnce  = 32
	maxMetaBytes = 64 << 20 // A block that was compacted from many names them all.
)

// blockFile matches what is read of a block. No other key of a bucket becomes a path on this machine.
var blockFile = regexp.MustCompile(`^(meta\.json|index|tombstones|chunks/[0-9]+)$`)

// A bucketBlock is a block in a bucket, by its listing and its meta.json.
type bucketBlock struct {
	name  string
	files map[string]int64 // their sizes
	thanosMeta
}

func (b bucketBlock) bytes() (sum int64) {
	for _, size := range b.files {
		sum += size
	}
	return sum
}

// A Site is the blocks whose series get the same external labels. Those may be several replicas', and may overlap.
type Site struct {
	Labels   labels.Labels // as they are saved
	From, To int64
	Blocks   []string
	Bytes    int64

	external map[string]string // with a replica's labels, from which a gateway may learn its shard
	blocks   []bucketBlock     // by their first times
}

// A Survey says what an import takes from a bucket, and what it leaves.
type Survey struct {
	Sites   []*Site
	Skipped map[string]int // blocks, by the reason
	// Expired is the time before which it skips wanted blocks for the cluster's retention, or 0 if it skips none.
	Expired int64 `json:",omitempty"`
	// OnlyDownsampled has the times for which a site's raw samples are gone.
	OnlyDownsampled []Site `json:",omitempty"`
}

// SurveyBucket lists the blocks of Thanos, or of one of Mimir's tenants, that a job needs and whose labels match. It reads no samples.
func SurveyBucket(ctx context.Context, from place.Place, job Job, matchers []*labels.Matcher) (Survey, error) {
	survey := Survey{Skipped: map[string]int{}}
	blocks, err := survey.list(ctx, from)
	if err != nil {
		return survey, err
	}
	sites, downsampled := map[string]*Site{}, map[string]*Site{}
	for _, b := range blocks {
		switch {
		case !engine.Matches(matchers, b.labels()):
			survey.Skipped["with other labels"]++
		case b.MaxTime <= job.Wanted() || b.MinTime > job.To:
			survey.Skipped["of other times"]++
		case b.MaxTime <= job.From:
			survey.Skipped["from before the cluster's retention"]++
			survey.Expired = job.From
		case b.isDownsampled():
			survey.Skipped["downsampled"]++
			err = addToSite(downsampled, b, job)
		default:
			err = cmp.Or(b.checkFiles(), addToSite(sites, b, job))
		}
		if err != nil {
			return survey, err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(sites)) {
		survey.Sites = append(survey.Sites, sites[key])
	}
	for _, key := range slices.Sorted(maps.Keys(downsampled)) {
		if lost, some := downsampled[key].beyond(sites[key]); some {
			survey.OnlyDownsampled = append(survey.OnlyDownsampled, lost)
		}
	}
	return survey, nil
}

// list returns the blocks that Thanos would read, by their first times.
func (s *Survey) list(ctx context.Context, from place.Place) (blocks []bucketBlock, _ error) {
	keys, err := from.List()
	if err != nil {
		return nil, err
	}
	files, marked, tenants := map[string]map[string]int64{}, map[string]bool{}, map[string]bool{}
	for key, size := range keys {
		name, file, _ := strings.Cut(key, "/")
		switch {
		case !blockName.MatchString(name):
			if dir := path.Dir(key); path.Base(key) == metaFile && blockName.MatchString(path.Base(dir)) {
				tenants[from.At(path.Dir(dir)).String()] = true
				s.Skipped["in folders below it"]++
			}
		case file == deletionMark:
			marked[name] = true
		case blockFile.MatchString(file):
			if files[name] == nil {
				files[name] = map[string]int64{}
			}
			files[name][file] = size
		}
	}
	if len(tenants) > 0 && len(files) == 0 {
		some := slices.Sorted(maps.Keys(tenants))
		return nil, fmt.Errorf("%s has its blocks in folders, as Mimir has for its tenants. Import one at a time, with a --label that tells it from the others: %s",
			from, strings.Join(some[:min(len(some), 20)], ", "))
	} else if len(files) == 0 {
		return nil, fmt.Errorf("%s has no blocks; give the path at which Thanos or one of Mimir's tenants keeps them", from)
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		_, isWhole := files[name][metaFile]
		if marked[name] {
			s.Skipped["marked for deletion"]++
		} else if !isWhole { // It is uploaded last, and deleted first.
			s.Skipped["partly uploaded"]++
		} else {
			blocks = append(blocks, bucketBlock{name: name, files: files[name]})
		}
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(metasAtOnce)
	for i := range blocks {
		reading.Go(func() error { return blocks[i].readMeta(from.Within(ctx)) })
	}
	err = reading.Wait()
	slices.SortStableFunc(blocks, func(a, b bucketBlock) int { return cmp.Compare(a.MinTime, b.MinTime) })
	return blocks, err
}

func (b *bucketBlock) readMeta(from place.Place) error {
	file, err := from.Open(path.Join(b.name, metaFile))
	if err != nil {
		return b.explain(metaFile, err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxMetaBytes))
	if err != nil {
		return b.explain(metaFile, err)
	}
	if b.thanosMeta, err = parseThanosMeta(text); err == nil && b.MinTime >= b.MaxTime {
		err = errors.New("it has no minTime before a maxTime")
	}
	if err != nil {
		return fmt.Errorf("the meta.json of the block %s is damaged: %w; mend it, or mark the block for deletion", b.name, err)
	}
	return nil
}

// checkFiles finds now what would otherwise stop the import halfway.
func (b bucketBlock) checkFiles() error {
	lacking := ""
	if b.files["index"] == 0 {
		lacking = "index"
	}
	for _, f := range b.Thanos.Files {
		size, isThere := b.files[f.Path]
		isCut := f.Size > 0 && size != f.Size && f.Path != metaFile
		if blockFile.MatchString(f.Path) && (!isThere || isCut) {
			lacking = f.Path
		}
	}
	if lacking != "" {
		return fmt.Errorf("the block %s lacks all or some of its file %s; copy it again, or mark the block for deletion to do without its samples", b.name, lacking)
	}
	return nil
}

func addToSite(sites map[string]*Site, b bucketBlock, job Job) (err error) {
	if job.Labels, err = externalLabels(b.labels(), job.Labels, job.ReplicaLabels); err != nil {
		return err
	}
	total, _ := job.nameOf(labels.FromStrings(model.MetricNameLabel, "total"))
	saved := labels.NewBuilder(total).Del(model.MetricNameLabel).Labels()
	s := sites[saved.String()]
	if s == nil {
		s = &Site{Labels: saved, From: max(job.From, b.MinTime), external: job.Labels}
		sites[saved.String()] = s
	}
	s.To = min(job.To, max(s.To, b.MaxTime-1))
	s.blocks, s.Blocks, s.Bytes = append(s.blocks, b), append(s.Blocks, b.name), s.Bytes+b.bytes()
	return nil
}

// beyond returns the hull of a site's times that the blocks of another, which may be nil, do not cover.
func (s *Site) beyond(other *Site) (hull Site, some bool) {
	for _, b := range s.blocks {
		from, to := max(s.From, b.MinTime), min(s.To, b.MaxTime-1)
		for _, cover := range cmp.Or(other, new(Site)).blocks {
			if cover.MinTime <= from {
				from = max(from, cover.MaxTime)
			}
		}
		if from <= to && !some {
			hull, some = Site{Labels: s.Labels, From: from}, true
		}
		if from <= to {
			hull.To = max(hull.To, to)
		}
	}
	return hull, some
}
