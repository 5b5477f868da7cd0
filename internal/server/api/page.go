package api

import "cmp"

const defaultPage, maxPage = 50, 1000

// pageSize reads the `limit` of a list that is always sent a page at a time.
func pageSize(p *params) int {
	return min(cmp.Or(param(p, "limit", 0, parseLimit), defaultPage), maxPage)
}

// page is never nil, so that JSON has a list.
func page[T any](all []T, offset, limit int) []T {
	all = all[min(offset, len(all)):]
	return append([]T{}, all[:min(limit, len(all))]...)
}
