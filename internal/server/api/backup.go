package api

import (
	"context"
	"net/http"
	"strconv"

	"vouch/internal/query/control"
	"vouch/internal/ruler"
	"vouch/internal/storage/store"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

const backupRoute = "GET /api/v1/backup/{stream}"

// backup sends the state of one stream, with all that was acknowledged before the request.
func (a *API) backup(c *call) error {
	b := a.Node.Backend()
	if b == nil {
		return errStarting
	}
	if want, is := c.r.URL.Query().Get("history"), b.Log.History().String(); want != "" && want != is {
		return refusal.New(refusal.Unavailable, "the backup was begun in the history %s, and this server is in %s; begin another", want, is)
	}
	switch stream := c.r.PathValue("stream"); stream {
	case control.Stream:
		return sendState(c, b.Control.Export)
	case ruler.Stream:
		return sendRules(c, b.Ruler)
	default:
		has, err := apiv1.ParseSegments(c.r.URL.Query().Get("has"))
		if err != nil {
			return badRequest("has: %v", err)
		}
		c.w.Header()["Content-Type"] = binaryType
		if err := b.Store.Backup(c.r.Context(), stream, c.w, has...); err != nil {
			return refusal.New(refusal.Unavailable, "no server can give a snapshot of %s: %v; see `vouch status`, and take the backup again", stream, err)
		}
		return nil
	}
}

func sendState(c *call, export func(context.Context) (uint64, []byte, error)) error {
	ctx, cancel := context.WithTimeout(c.r.Context(), changeTimeout)
	defer cancel()
	position, state, err := export(ctx)
	if err != nil {
		return refusal.New(refusal.Unavailable, "%v; retry, or ask another server", err)
	}
	c.w.Header().Set(apiv1.PositionHeader, strconv.FormatUint(position, 10))
	c.send(http.StatusOK, binaryType, state)
	return nil
}

func sendRules(c *call, r *ruler.Ruler) error {
	l, err := r.Current(c.r.Context())
	if err != nil {
		return err
	}
	c.w.Header()["Content-Type"] = binaryType
	c.w.Header().Set(apiv1.PositionHeader, strconv.FormatUint(l.Position, 10))
	if r.Export(c.r.Context(), l, store.StallWriter(c.w)) != nil {
		panic(http.ErrAbortHandler) // The client must not take what it has for the whole.
	}
	return nil
}
