package format

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
)

// ErrNewer marks bytes that are not damaged, but for a later build to read.
var ErrNewer = errors.New("upgrade the older side")

// Unknown explains why a replica stops at something in its log. The log's checksums have ruled out damage.
func Unknown(why error) error {
	return fmt.Errorf("this version of Vouch cannot read it (%w), and skips nothing; it takes the release that wrote it, so %w", why, ErrNewer)
}

// DecodeJSON is json.Unmarshal for what is in a log, where a field that v lacks must not go unnoticed.
func DecodeJSON(text []byte, v any) error {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	if err := d.Decode(v); err != nil {
		return err
	} else if d.InputOffset() < int64(len(text)) {
		return errors.New("more follows the JSON")
	}
	return nil
}

// A Stamp is the format of a record or a snapshot in JSON. Before format 8, most have none.
type Stamp int

// UnmarshalJSON refuses a later format, whose rules may differ though its fields do not.
func (s *Stamp) UnmarshalJSON(text []byte) error {
	if err := json.Unmarshal(text, (*int)(s)); err != nil || *s <= Current {
		return err
	}
	return fmt.Errorf("it has format %d, and the newest known is %d", *s, Current)
}
