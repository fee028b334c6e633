package casefile

import (
	"fmt"
	"regexp"
	"strings"
)

// A RAW file's sections are known only by their order. If one is left out, the next is read in its place, and the error
// comes later and blames a good record. Most programs put a comment on each section's last line, which then shows the cause.

var sectionEnd = regexp.MustCompile(`(?im)^\s*0\s*/\s*END OF ([^,\n]*?) DATA`)

// explainLacking adds to an error the first section that has no such line, if the file marks the buses' so.
func (p *rawParser) explainLacking(data []byte, err error) error {
	ends := map[string]bool{}
	for _, match := range sectionEnd.FindAllSubmatch(data, -1) {
		name := strings.ToLower(string(match[1]))
		name = strings.NewReplacer("non-transformer ", "", "system ", "", " bus ", " ").Replace(name)
		ends[name] = true
	}
	if !ends["bus"] {
		return err
	}
	for _, section := range p.mainSections() {
		if !ends[section.name] {
			return fmt.Errorf(`%w. The file seems to lack its %s data: even an empty section needs its last line, "0 / END OF %s DATA"`,
				err, section.name, strings.ToUpper(section.name))
		}
	}
	return err
}
