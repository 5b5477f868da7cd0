package otlpwire

import (
	"bytes"
	"regexp"
	"strconv"
)

// oddField matches a field that is null, or an integer that is long or no integer. Quotes within strings are escaped, so it matches nothing there.
var oddField = regexp.MustCompile(`"(?:\w+"\s*:\s*null|(?:asInt|intValue)"\s*:\s*-?(?:\d{19}|\d+[.eE])[\d.eE+-]*)`)

// oddBounds matches a histogram's bounds if one is null.
var oddBounds = regexp.MustCompile(`"explicitBounds"\s*:\s*\[[^\]"]*null[^\]"]*\]`)

// withInfinities takes a null for the infinity that fits its place, since bounds ascend.
func withInfinities(field []byte) []byte {
	if first, _, more := bytes.Cut(field, []byte(",")); more && bytes.Contains(first, []byte("null")) {
		field = bytes.Replace(field, []byte("null"), []byte(`"-Infinity"`), 1)
	}
	return bytes.Replace(field, []byte("null"), []byte(`"Infinity"`), 1)
}

// withReadableValues rewrites the fields at which the unmarshaller would refuse a whole export. JavaScript writes null for NaN and
// infinity, which in protobuf's JSON is a field that is not set. And it gives any whole number as an integer, however large.
func withReadableValues(text []byte) []byte {
	if oddBounds.Match(text) {
		text = oddBounds.ReplaceAllFunc(text, withInfinities)
	}
	if !oddField.Match(text) {
		return text
	}
	return oddField.ReplaceAllFunc(text, func(field []byte) []byte {
		name, value, _ := bytes.Cut(field, []byte(":"))
		value = bytes.TrimSpace(value)
		switch _, err := strconv.ParseInt(string(value), 10, 64); {
		case err == nil:
			return field
		case string(value) == "null" && bytes.HasPrefix(name, []byte(`"sum"`)): // One that is not set would be saved as 0.
			return []byte(`"sum":"NaN"`)
		case string(value) == "null":
			return []byte(`"unset":null`) // Unknown fields are skipped.
		case bytes.Contains(name, []byte("asInt")):
			return append([]byte(`"asDouble":`), value...)
		}
		return append([]byte(`"doubleValue":`), value...)
	})
}
