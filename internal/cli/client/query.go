package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"vouch/internal/certificate"
	"vouch/internal/wire/promjson"
)

// A Reply is an answer or a refusal.
type Reply struct {
	Status          string
	Error           string
	Data            promjson.Result
	Warnings, Infos []string
	Certificate     certificate.Certificate

	JSON []byte `json:"-"` // the reply as it came
}

// Err is nil for an answer.
func (r *Reply) Err() error {
	switch {
	case r.Certificate.Refused != "":
		return fmt.Errorf("refused as %s: %s", r.Certificate.Refused, r.Error)
	case r.Status != "success":
		return errors.New(r.Error)
	}
	return nil
}

// Query sends a query with the API's parameters: a range query if they have a step. A refusal is
// a Reply like any other; the error is for not having got one.
func (c Client) Query(ctx context.Context, params url.Values) (*Reply, error) {
	path := "query"
	if params.Has("step") {
		path = "query_range"
	}
	status, body, err := c.send(ctx, http.MethodPost, path, "application/x-www-form-urlencoded", []byte(params.Encode()))
	if err != nil {
		return nil, err
	}
	reply := &Reply{JSON: body}
	if json.Unmarshal(body, reply) != nil || reply.Status == "" {
		return nil, c.unreadable(status, body)
	}
	return reply, nil
}
