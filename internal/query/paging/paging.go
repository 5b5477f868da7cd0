// Package paging reads any number of series in the order of their labels, a bounded page at a time.
//
// # The problem
//
// A streamed remote read must be sorted. But a sorted select holds the labels of all its series, and another server's shard
// sends all its samples at once. Neither can be told where to begin or to stop, except by matchers.
//
// # An example
//
// A day of {job="node"} is too much for a page, and so is a day of node_cpu. The order is by the first label, then by the
// second, so matchers can divide it:
//
//	__name__=~"node_boot|node_context"                      a page
//	__name__="node_cpu", cpu="0", instance=~"h1|h2|h3"      a page
//	__name__="node_cpu", cpu="0", instance=~"h4|h5"         a page
//	__name__="node_cpu", cpu=""                             those whose second label is a later one
//
// A page is read in the order that suits the store, and then sorted. Between pages nothing is held: no querier, and no slot.
package paging

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// ErrTooLarge is in the error of a page that should be divided.
var ErrTooLarge = errors.New("the page is too large")

// A Book is the series to go through. Each method is about those that also fit some matchers.
type Book interface {
	// Pages guesses how many they fill.
	Pages(ctx context.Context, within []*labels.Matcher) (int, error)
	// Names and Values list their labels, in order. They may list too much.
	Names(ctx context.Context, within []*labels.Matcher) ([]string, error)
	Values(ctx context.Context, within []*labels.Matcher, name string) ([]string, error)
	// Read gives out the series that a page has, or none of them.
	Read(ctx context.Context, page Page) error
}

// A Page is some series that follow each other.
type Page struct {
	Matchers []*labels.Matcher
	// Has is false of the series that fit those and are on another page, or were not asked for.
	Has func(labels.Labels) bool
	// IsOneSeries says that it cannot be divided, and must be read however large it is.
	IsOneSeries bool
}

// Walk reads in order the pages of the series after one, or of all if that is empty.
func Walk(ctx context.Context, book Book, after labels.Labels) error {
	return walker{book, after}.read(ctx, section{})
}

type walker struct {
	Book
	after labels.Labels
}

// read takes a section as one page if it can.
func (w walker) read(ctx context.Context, s section) error {
	within, err := s.matchers()
	if err != nil {
		return err
	}
	pages, err := w.Pages(ctx, within)
	if err == nil && pages <= 1 {
		err = w.Read(ctx, Page{Matchers: within, Has: w.filter(s)})
		if !errors.Is(err, ErrTooLarge) {
			return err
		}
		pages, err = w.Pages(ctx, within) // The book may have learned better.
	}
	if err != nil {
		return err
	}
	return w.divide(ctx, s, max(2, pages))
}

func (w walker) filter(s section) func(labels.Labels) bool {
	return func(series labels.Labels) bool {
		isPrefixAlone := len(s.without) > 0 && series.Len() == len(s.prefix) // It has had a page of its own.
		return !isPrefixAlone && labels.Compare(series, w.after) > 0
	}
}

// divide reads a section in about so many parts.
func (w walker) divide(ctx context.Context, s section, parts int) error {
	switch len(s.values) {
	case 0:
		return w.divideByNextLabel(ctx, s, parts)
	case 1:
		return w.divideByNextLabel(ctx, s.narrowed(), parts)
	}
	return w.readValues(ctx, s, parts)
}

func (w walker) readValues(ctx context.Context, s section, parts int) error {
	for _, part := range s.inParts(parts) {
		if err := w.read(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// divideByNextLabel is for a section that has no values yet. It reads the series that has only the prefix, then those that
// go on with the first of the other labels, and then the rest.
func (w walker) divideByNextLabel(ctx context.Context, s section, parts int) error {
	within, err := s.matchers()
	if err != nil {
		return err
	}
	names, err := w.Names(ctx, within)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, s.settles)
	if len(s.prefix) > 0 && len(s.without) == 0 {
		only, _ := section{prefix: s.prefix, earlier: slices.Concat(s.earlier, names)}.matchers() // It has no pattern.
		if err := w.Read(ctx, Page{Matchers: only, Has: w.filter(s), IsOneSeries: true}); err != nil {
			return err
		}
	}
	if len(names) == 0 {
		return nil
	}
	next := s
	next.name = names[0]
	if next.values, err = w.Values(ctx, within, next.name); err != nil {
		return err
	}
	listed := len(next.values)
	next.values = slices.DeleteFunc(next.values, func(value string) bool { return s.isBefore(labels.Label{Name: next.name, Value: value}, w.after) })
	if len(next.values) > 0 {
		if err := w.readValues(ctx, next, (parts*len(next.values)+listed-1)/listed); err != nil {
			return err
		}
	}
	s.without = append(slices.Clip(s.without), next.name)
	return w.read(ctx, s)
}
