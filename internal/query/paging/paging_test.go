package paging

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

// A list is a book in memory, whose pages hold so many series. Its guesses are wild.
type list struct {
	rng       *rand.Rand
	all, read []labels.Labels
	most      int
	reads     int
}

func (l *list) within(matchers []*labels.Matcher) []labels.Labels {
	return slices.DeleteFunc(slices.Clone(l.all), func(s labels.Labels) bool { return !labels.Selector(matchers).Matches(s) })
}

func (l *list) Pages(_ context.Context, within []*labels.Matcher) (int, error) {
	return len(l.within(within)) * l.rng.IntN(3) / l.most, nil
}

func (l *list) Names(_ context.Context, within []*labels.Matcher) ([]string, error) {
	names := map[string]bool{}
	for _, s := range l.within(within) {
		s.Range(func(one labels.Label) { names[one.Name] = true })
	}
	return slices.Sorted(maps.Keys(names)), nil
}

func (l *list) Values(_ context.Context, within []*labels.Matcher, name string) ([]string, error) {
	values := map[string]bool{"listed in vain": true}
	for _, s := range l.within(within) {
		values[s.Get(name)] = true
	}
	delete(values, "")
	return slices.Sorted(maps.Keys(values)), nil
}

func (l *list) Read(_ context.Context, page Page) error {
	l.reads++
	found := slices.DeleteFunc(l.within(page.Matchers), func(s labels.Labels) bool { return !page.Has(s) })
	if len(found) > l.most || (page.IsOneSeries && len(found) > 1) {
		return ErrTooLarge
	}
	l.read = append(l.read, found...)
	return nil
}

func TestPagesHaveEverySeriesOnceAndInOrder(t *testing.T) {
	names := []string{"A", "Zone", "__a", "__name__", "a", "ab", "é"}
	values := []string{"a", "A", "ab", "aB", "a|b", "a.b", "a\nb", ".*", "(", `\`, "é", "\uFFFD", "10.0.0.1:9100", strings.Repeat("long", maxPattern/8)}
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		unique := map[labels.Labels]bool{}
		kinds := 1 + rng.IntN(len(values)-min(1, int(seed%50))) // Long patterns are slow to compile.
		for range rng.IntN(80) {
			b := labels.NewBuilder(labels.FromStrings(names[rng.IntN(len(names))], "a"))
			for range rng.IntN(5) {
				b.Set(names[rng.IntN(len(names))], values[rng.IntN(kinds)])
			}
			unique[b.Labels()] = true
		}
		book := &list{rng: rng, all: slices.SortedFunc(maps.Keys(unique), labels.Compare), most: 1 + rng.IntN(8)}
		want, after := book.all, labels.EmptyLabels()
		if skipped := rng.IntN(2*len(want) + 1); skipped < len(want) {
			want, after = want[skipped+1:], want[skipped]
		}
		if err := Walk(t.Context(), book, after); err != nil || !slices.Equal(book.read, want) {
			t.Fatalf("seed %d: after %.99s, %d series of %d were read: %v", seed, after, len(book.read), len(want), err)
		}
	}
}

func TestCarryingOnDoesNotReadThePagesBefore(t *testing.T) {
	book := &list{rng: rand.New(rand.NewPCG(0, 0)), most: 2}
	for _, name := range "abcdefghijklmnopqrstuvwxyz" {
		for _, host := range "0123456789" {
			book.all = append(book.all, labels.FromStrings("__name__", string(name), "instance", string(host)))
		}
	}
	if err := Walk(t.Context(), book, book.all[len(book.all)-2]); err != nil || len(book.read) != 1 || book.reads > 8 {
		t.Errorf("%d reads gave %v: %v", book.reads, book.read, err)
	}
}
