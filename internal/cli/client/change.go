package client

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"vouch/internal/wire/apiv1"
)

// change sends an edit of the plan or of the rules with its basis. Then a request that the caller gives up cannot undo a later one.
func change[Reply any](ctx context.Context, c Client, method, path, contentType string, body []byte) (reply Reply, err error) {
	subject := "plan" // Teams and drops are in its stream.
	if strings.HasPrefix(path, "rules/") {
		subject = "rules"
	}
	separator := "?"
	if strings.Contains(path, "?") {
		separator = "&"
	}
	for {
		current, err := call[apiv1.Basis](ctx, c, http.MethodGet, subject+"/basis", nil)
		if err != nil {
			return reply, err
		}
		status, answer, err := c.send(ctx, method, fmt.Sprintf("%s%sbasis=%d", path, separator, current.Basis), contentType, body)
		if err != nil {
			return reply, err
		}
		if status != http.StatusPreconditionFailed { // Else somebody was quicker, and this caller still wants its change.
			return decode[Reply](c, status, answer)
		}
	}
}
