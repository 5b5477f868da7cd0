package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"vouch/internal/wire/apiv1"
)

// producersAtOnce is how many one request lists or retires.
const producersAtOnce = 500

// SilentProducers returns the IDs of the absent and the down that a selector matches, in order.
func (c Client) SilentProducers(ctx context.Context, match string) (ids []string, _ error) {
	type page struct{ Producers []apiv1.Producer }
	for {
		filter := url.Values{"match": {match}, "state": {"absent", "down"}, "limit": {strconv.Itoa(producersAtOnce)}, "offset": {strconv.Itoa(len(ids))}}
		reply, err := call[Report[page]](ctx, c, http.MethodGet, "fleet/overview?"+filter.Encode(), nil)
		if err != nil {
			return nil, err
		} else if len(reply.Data.Producers) == 0 {
			slices.Sort(ids)
			return slices.Compact(ids), nil // One whose state has changed meanwhile can be on two pages.
		}
		for _, p := range reply.Data.Producers {
			ids = append(ids, p.ID)
		}
	}
}

// Retire takes producers off the roster. Doing it twice changes nothing.
func (c Client) Retire(ctx context.Context, ids []string) error {
	done := 0
	for some := range slices.Chunk(ids, producersAtOnce) {
		form := url.Values{"producer": some}.Encode()
		if _, err := exchange[any](ctx, c, http.MethodPost, "producers/retire", "application/x-www-form-urlencoded", []byte(form)); err != nil {
			if done > 0 {
				return fmt.Errorf("after %d of %d producers: %w", done, len(ids), err)
			}
			return err
		}
		done += len(some)
	}
	return nil
}
