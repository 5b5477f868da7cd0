package clusterapi

import (
	"cmp"
	"context"
	"net/http"
	"strconv"

	"vouch/internal/query/control"
	"vouch/internal/ruler"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/storage/store"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

const BackupRoute = "GET /api/v1/backup/{stream}"

// backup sends the state of one stream, with all that was acknowledged before the request.
func (a *handler) backup(c *call.Call) error {
	b := a.Node.Backend()
	if b == nil {
		return call.ErrStarting
	}
	if want, is := c.R.URL.Query().Get("history"), b.Log.History().String(); want != "" && want != is {
		return refusal.New(refusal.Unavailable, "the backup was begun in the history %s, and this server is in %s; begin another", want, is)
	}
	switch stream := c.R.PathValue("stream"); stream {
	case control.Stream:
		return sendState(c, b.Control.Export)
	case ruler.Stream:
		return sendRules(c, b.Ruler)
	default:
		has, err := apiv1.ParseSegments(c.R.URL.Query().Get("has"))
		if err != nil {
			return call.BadRequest("has: %v", err)
		}
		reached, err := strconv.ParseInt(cmp.Or(c.R.URL.Query().Get("reached"), "0"), 10, 64)
		if err != nil {
			return call.BadRequest("reached: %v", err)
		}
		c.W.Header()["Content-Type"] = call.BinaryType
		if err := b.Store.Backup(c.R.Context(), stream, c.W, reached, has...); err != nil {
			return refusal.New(refusal.Unavailable, "no server can give a snapshot of %s: %v; see `vouch status`, and take the backup again", stream, err)
		}
		return nil
	}
}

// changeHalt serves the beginning or the end of a halt.
func (a *handler) changeHalt(change func(*store.Store, context.Context, string) error) func(context.Context, *call.Call, *dispatch.Backend) error {
	const longestName = 2000 // Every inventory repeats it.
	return func(ctx context.Context, c *call.Call, b *dispatch.Backend) error {
		var halt apiv1.Halt
		if err := c.Decode(&halt); err != nil {
			return err
		} else if halt.Name == "" || len(halt.Name) > longestName {
			return call.BadRequest("a halt needs a name of at most %d bytes", longestName)
		}
		if err := change(b.Store, ctx, halt.Name); err != nil {
			return refusal.New(refusal.Unavailable, "%v; see `vouch status`", err)
		}
		return a.status(c)
	}
}

func sendState(c *call.Call, export func(context.Context) (uint64, []byte, error)) error {
	ctx, cancel := context.WithTimeout(c.R.Context(), dispatch.ChangeTimeout)
	defer cancel()
	position, state, err := export(ctx)
	if err != nil {
		return refusal.New(refusal.Unavailable, "%v; retry, or ask another server", err)
	}
	c.W.Header().Set(apiv1.PositionHeader, strconv.FormatUint(position, 10))
	c.Send(http.StatusOK, call.BinaryType, state)
	return nil
}

func sendRules(c *call.Call, r *ruler.Ruler) error {
	l, err := r.Current(c.R.Context())
	if err != nil {
		return err
	}
	c.W.Header()["Content-Type"] = call.BinaryType
	c.W.Header().Set(apiv1.PositionHeader, strconv.FormatUint(l.Position, 10))
	if r.Export(c.R.Context(), l, store.StallWriter(c.W)) != nil {
		panic(http.ErrAbortHandler) // The client must not take what it has for the whole.
	}
	return nil
}
