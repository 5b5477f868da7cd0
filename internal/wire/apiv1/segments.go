package apiv1

import (
	"fmt"
	"strconv"
	"strings"
)

// FormatSegments writes the parameter by which a backup says which segments it already has.
func FormatSegments(ids []uint64) string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = strconv.FormatUint(id, 16)
	}
	return strings.Join(texts, ",")
}

// ParseSegments reads what FormatSegments wrote.
func ParseSegments(list string) (ids []uint64, _ error) {
	if list == "" {
		return nil, nil
	}
	for text := range strings.SplitSeq(list, ",") {
		id, err := strconv.ParseUint(text, 16, 64)
		if err != nil {
			return nil, fmt.Errorf("%.40q is not a segment's ID, which is up to 16 hex digits", text)
		}
		ids = append(ids, id)
	}
	return ids, nil
}
