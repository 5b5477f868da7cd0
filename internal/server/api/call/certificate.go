package call

import (
	"maps"
	"slices"
	"strconv"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/promjson"
)

// EndAnswer appends to an answer's encoded data its annotations and certificate, and closes the reply.
func EndAnswer(answer *query.Answer) []byte {
	body := OptionalTexts(certified(answer.Data, &answer.Certificate), "warnings", answer.Warnings)
	body = OptionalTexts(body, "infos", answer.Infos)
	return append(appendCertificate(Key(body, "certificate"), &answer.Certificate), '}')
}

// SetCertificate puts one in the reply's header. It lists fewer producers if a proxy might refuse it otherwise.
func (c *Call) SetCertificate(whole *certificate.Certificate) {
	const longest = 3000
	brief := *whole
	text := appendCertificate(nil, &brief)
	for len(text) > longest && len(brief.Producers.Absent) > 0 {
		brief.Producers.Absent = brief.Producers.Absent[:len(brief.Producers.Absent)/2]
		text = appendCertificate(text[:0], &brief)
	}
	c.W.Header().Set(apiv1.CertificateHeader, string(text))
}

// appendCertificate appends what encoding/json would make of c, but with [] for an empty list.
func appendCertificate(dst []byte, c *certificate.Certificate) []byte {
	dst = append(dst, '{')
	dst = optionalText(dst, "source", string(c.Source))
	dst = optionalText(dst, "refused", string(c.Refused))
	dst = certified(dst, c)
	if c.Verifiable != nil {
		dst = strconv.AppendBool(Key(dst, "verifiable"), *c.Verifiable)
	}
	dst = strconv.AppendUint(Key(dst, "plan"), c.Plan, 10)
	dst = optionalText(dst, "cut", c.Cut)
	dst = number(dst, "watermark", c.Watermark)
	dst = number(dst, "max_staleness", c.MaxStaleness)

	dst = append(Key(dst, "error"), '{')
	dst = text(dst, "kind", string(c.Error.Kind))
	dst = number(dst, "bound", c.Error.Bound)
	dst = append(number(dst, "confidence", c.Error.Confidence), '}')

	dst = optionalText(dst, "evidence", c.Evidence)
	dst = append(Key(dst, "producers"), '{')
	dst = number(dst, "required", c.Producers.Required)
	dst = number(dst, "repaired", c.Producers.Repaired)
	dst = number(append(Key(dst, "evidence"), '{'), "attested", c.Producers.Evidence.Attested)
	dst = number(dst, "scraped", c.Producers.Evidence.Scraped)
	dst = append(number(dst, "inferred", c.Producers.Evidence.Inferred), '}')
	dst = number(dst, "absent_count", c.Producers.AbsentCount)
	dst = append(promjson.AppendArray(Key(dst, "absent"), c.Producers.Absent, appendAbsent), '}')

	dst = number(dst, "withheld_count", c.WithheldCount)
	dst = promjson.AppendArray(Key(dst, "withheld"), c.Withheld, appendWithheld)
	return append(promjson.AppendArray(Key(dst, "checks"), c.Checks, appendCheck), '}')
}

func certified(dst []byte, c *certificate.Certificate) []byte {
	if c.Certified == nil {
		return dst
	}
	return strconv.AppendBool(Key(dst, "certified"), *c.Certified)
}

func appendAbsent(dst []byte, a certificate.Absent) []byte {
	dst = promjson.AppendString(append(dst, `{"id":`...), a.ID) // A full certificate has thousands.
	dst = promjson.AppendSeconds(append(dst, `,"through":`...), a.Through)
	dst = promjson.AppendString(append(dst, `,"state":`...), a.State)
	if !a.Labels.IsEmpty() {
		dst = promjson.AppendLabels(Key(dst, "labels"), a.Labels)
	}
	return append(dst, '}')
}

func appendWithheld(dst []byte, w certificate.Withheld) []byte {
	dst = append(dst, `{"labels":{`...)
	for _, name := range slices.Sorted(maps.Keys(w.Labels)) {
		dst = text(dst, name, w.Labels[name])
	}
	dst = number(append(dst, '}'), "from", w.From)
	dst = number(dst, "to", w.To)
	return append(number(dst, "coverage", w.Coverage), '}')
}

func appendCheck(dst []byte, c certificate.Check) []byte {
	dst = text(append(dst, '{'), "name", c.Name)
	dst = strconv.AppendBool(Key(dst, "ok"), c.OK)
	return append(optionalText(dst, "detail", c.Detail), '}')
}

// Key starts a member of the object that dst ends inside of.
func Key(dst []byte, name string) []byte {
	if dst[len(dst)-1] != '{' {
		dst = append(dst, ',')
	}
	return append(promjson.AppendString(dst, name), ':')
}

func number[T int | float64](dst []byte, name string, v T) []byte {
	return promjson.AppendNumber(Key(dst, name), float64(v))
}

func text(dst []byte, name, v string) []byte {
	return promjson.AppendString(Key(dst, name), v)
}

func optionalText(dst []byte, name, v string) []byte {
	if v == "" {
		return dst
	}
	return text(dst, name, v)
}

func OptionalTexts(dst []byte, name string, list []string) []byte {
	if len(list) == 0 {
		return dst
	}
	return promjson.AppendArray(Key(dst, name), list, promjson.AppendString)
}
