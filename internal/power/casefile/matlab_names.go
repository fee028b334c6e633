package casefile

import (
	"fmt"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// readNames reads the names in the rest of a statement, and leaves it to be skipped
// as any other. Names that are not plain text in braces are passed over, rather than
// cost the case its reading. An input that goes by one of those is then an error.
func (p *parser) readNames(field string) {
	ahead := *p.scanner
	if ahead.next().text != "=" || ahead.next().text != "{" {
		return
	}
	var rows [][]string
	newRow := true
	for t := ahead.next(); t.text != "}"; t = ahead.next() {
		switch {
		case t.text == "\n" || t.text == ";":
			newRow = true
		case t.text == "" || strings.Contains("[{(", t.text):
			return
		case newRow:
			rows, newRow = append(rows, []string{ahead.unquote(t.text)}), false
		default:
			rows[len(rows)-1] = append(rows[len(rows)-1], ahead.unquote(t.text))
		}
	}
	// One row lists them all. Of several, each begins with a name, as RTS-GMLC's do.
	p.names[field] = nil
	if len(rows) == 1 {
		p.names[field] = rows[0]
		return
	}
	for _, row := range rows {
		p.names[field] = append(p.names[field], row[0])
	}
}

// unquote returns the text of the string just read, or "" if that was none. It reads
// on past each doubled quote, at which the scanner has stopped.
func (s *scanner) unquote(token string) string {
	quote := token[:1]
	if quote != "'" && quote != `"` {
		return ""
	}
	pieces := []string{strings.TrimSuffix(token[1:], quote)}
	for strings.HasPrefix(s.rest, quote) {
		pieces = append(pieces, strings.TrimSuffix(s.next().text[1:], quote))
	}
	return strings.Join(pieces, quote)
}

func (p *parser) namesOf(c *grid.Case) grid.Names {
	return grid.Names{
		Buses:    nameList(c.Buses, p.names["bus_name"], func(b grid.CaseBus) int { return b.ID }),
		Gens:     nameList(c.Gens, p.names["gen_name"], func(g grid.Gen) int { return g.ID }),
		Branches: nameList(c.Branches, p.names["branch_name"], func(b grid.CaseBranch) int { return b.ID }),
	}
}

func appendAllNames(c *grid.Case, out []byte) []byte {
	out = appendNames(out, "bus_name", c.Names.Buses, c.Buses, func(b grid.CaseBus) int { return b.ID })
	out = appendNames(out, "gen_name", c.Names.Gens, c.Gens, func(g grid.Gen) int { return g.ID })
	return appendNames(out, "branch_name", c.Names.Branches, c.Branches, func(b grid.CaseBranch) int { return b.ID })
}

func appendNames[T any](out []byte, field string, names grid.NameList, rows []T, id func(T) int) []byte {
	if len(names) == 0 {
		return out
	}
	out = fmt.Appendf(out, "\nmpc.%s = {\n", field)
	for _, row := range rows {
		out = fmt.Appendf(out, "\t'%s';\n", strings.ReplaceAll(names.Of(id(row)), "'", "''"))
	}
	return append(out, "};\n"...)
}
