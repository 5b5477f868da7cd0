package call

import (
	"reflect"
	"unicode/utf8"
)

// ListedBytes is the memory that a byte of JSON takes while it is made, in a buffer that doubles and is then copied.
const ListedBytes = 4

// jsonSize is about the length of a value's JSON, which takes no memory to find out. A small reply may
// share long texts with the roster or the plan, and escapes can make those six times as long.
func jsonSize(v reflect.Value) (bytes int64) {
	const perValue = 8 // for its name and punctuation, or its digits
	switch v.Kind() {
	case reflect.String:
		for _, r := range v.String() {
			if r < ' ' || r == '"' || r == '\\' || r == '<' || r == '>' || r == '&' || r == '\u2028' || r == '\u2029' || r == utf8.RuneError {
				bytes += 5
			}
		}
		bytes += int64(v.Len())
	case reflect.Pointer, reflect.Interface:
		if v.CanInterface() { // What is not exported may lead anywhere. Labels keep their text in a string.
			return jsonSize(v.Elem())
		}
	case reflect.Struct:
		fields := v.NumField() // v.Fields would allocate for each.
		for i := range fields {
			bytes += jsonSize(v.Field(i))
		}
	case reflect.Slice:
		if v.Type().Elem().Kind() == reflect.Uint8 {
			return int64(v.Len())
		}
		for i := range v.Len() {
			bytes += jsonSize(v.Index(i))
		}
	case reflect.Map:
		for entries := v.MapRange(); entries.Next(); {
			bytes += jsonSize(entries.Key()) + jsonSize(entries.Value())
		}
	}
	return bytes + perValue
}
