package rule

import "fmt"

// A rule's texts become labels, which cannot hold 16 MiB.
const maxNameBytes, maxLabelBytes = 4 << 10, 1 << 20

func checkLengths(group, name string, texts ...map[string]string) error {
	if max(len(group), len(name)) > maxNameBytes {
		return fmt.Errorf("the name of a rule or its group may have %d KiB; shorten it", maxNameBytes>>10)
	}
	for _, each := range texts {
		for key, text := range each {
			if len(key)+len(text) > maxLabelBytes {
				return fmt.Errorf("the label or annotation %.100q has more than %d MiB; shorten it", key, maxLabelBytes>>20)
			}
		}
	}
	return nil
}
