package casefile

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tieline.dev/tieline/internal/power/grid"
)

// RAWX has the data of RAW 35 as JSON tables, with named fields. Each row is restated as the records
// of a RAW file, so that one reader gives both their meaning. In the lists of fields here, _ is one
// that is not read, and a semicolon parts the records of one row.

// rawxRatings lists the twelve ratings whose names begin with prefix.
func rawxRatings(prefix string) (fields string) {
	for n := 1; n <= 12; n++ {
		fields += fmt.Sprint(" ", prefix, "rate", n, " ")
	}
	return fields
}

func rawxWinding(n string) string {
	return strings.ReplaceAll("; windv# nomv# ang#"+rawxRatings("wdg#")+"cod# _ _ _ _ _ _ _ tab#", "#", n)
}

func rawxConverter(n string) string {
	return strings.ReplaceAll("; ibus# type# _ dcset# _ aloss# bloss# minloss#", "#", n)
}

// rawxHarmless are the tables that move no real power, or that only add to one which is refused.
var rawxHarmless = strings.Fields(`general gauss newton adjust tysl solver rating area zone owner iatrans iatransfer msline swshunt sub
	ntermdcconv ntermdcbus ntermdclink`)

// rawxUnread are fields that would change the grid if they were set: a bypass, and a named set of ratings.
var rawxUnread = []string{"bp", "rsetnam"}

type rawxTable struct {
	Fields []string `json:"fields"`
	Rows   rawxRows `json:"data"`
}

// UnmarshalJSONFrom refuses any other key, since a table whose rows were under that would pass for an empty one.
func (t *rawxTable) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	type plain rawxTable
	return json.UnmarshalDecode(d, (*plain)(t), json.RejectUnknownMembers(true))
}

// mostRawxValues is several times the longest row.
const mostRawxValues = 1024

type rawxRows []rawxRow

type rawxRow struct {
	offset int64
	values []rawField
}

// UnmarshalJSONFrom takes a list of rows, or the values of a single one.
func (rows *rawxRows) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if t, err := d.ReadToken(); err != nil || t.Kind() != '[' {
		return errors.Join(err, errors.New("a table's data must be a list"))
	}
	if next := d.PeekKind(); next != '[' && next != ']' {
		return rows.readRow(d)
	}
	for {
		t, err := d.ReadToken()
		switch {
		case err != nil || t.Kind() == ']':
			return err
		case t.Kind() != '[':
			return errors.New("a row must be a list")
		}
		if err := rows.readRow(d); err != nil {
			return err
		}
	}
}

// readRow reads values as far as the bracket that closes them.
func (rows *rawxRows) readRow(d *jsontext.Decoder) error {
	row := rawxRow{offset: d.InputOffset()}
	if n := len(*rows); n > 0 {
		row.values = make([]rawField, 0, len((*rows)[n-1].values))
	}
	for {
		t, err := d.ReadToken()
		if err != nil {
			return err
		}
		if len(row.values) > mostRawxValues {
			return fmt.Errorf("this row has over %d values, far more than any table has fields", mostRawxValues)
		}
		switch t.Kind() {
		case ']':
			*rows = append(*rows, row)
			return nil
		case 'n':
			row.values = append(row.values, rawField{})
		case '0', '"':
			row.values = append(row.values, rawField{t.String(), t.Kind() == '"'})
		default:
			return errors.New("a value must be a number, a string or null")
		}
	}
}

type rawxParser struct {
	*rawParser
	data   []byte
	tables map[string]rawxTable // those that have yet to be read
}

func (x *rawxParser) lineAt(offset int64) int { return 1 + bytes.Count(x.data[:offset], []byte("\n")) }

// ParseRawx is ParseRaw for a RAWX file of version 35.
func ParseRawx(file string, data []byte, opts RawOptions) (*grid.Case, error) {
	x := &rawxParser{rawParser: newRawParser(file, opts), data: data}
	x.decode()
	x.readHeading()
	x.readEquipment()
	x.readUnmodelled()
	x.readSubstations()
	for _, name := range slices.Sorted(maps.Keys(x.tables)) {
		if rows := x.tables[name].Rows; len(rows) > 0 && !slices.Contains(rawxHarmless, name) {
			x.fail(x.lineAt(rows[0].offset), fmt.Errorf("the table %.40q is unknown, and would not be read: correct its name, or remove it", name))
		}
	}
	return x.finish()
}

func (x *rawxParser) decode() {
	var file struct {
		Network map[string]rawxTable `json:"network"`
	}
	err := json.Unmarshal(x.data, &file)
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		x.fail(x.lineAt(syntax.ByteOffset), fmt.Errorf("this is not the JSON of a whole RAWX file: %w", syntax.Err))
	}
	if shape, ok := errors.AsType[*json.SemanticError](err); ok {
		x.fail(x.lineAt(shape.ByteOffset), errors.Join(fmt.Errorf("%.80q is not as RAWX has it", shape.JSONPointer), shape.Err))
	}
	x.fail(1, err)
	if len(file.Network["caseid"].Rows) != 1 {
		x.fail(1, errors.New("this is not RAWX, which has one network.caseid. Other JSON, such as pandapower's or PowerModels', is not read: "+saveAs))
	}
	x.tables = file.Network
	if _, has := x.tables["bus"]; !has {
		x.fail(1, errors.New("the file has no table network.bus: is it a whole case?"))
	}
	for _, name := range []string{"load", "generator", "acline"} {
		if _, has := x.tables[name]; !has {
			x.remarks.Add("the file lacks these tables, so the grid has no such equipment", "network."+name)
		}
	}
}

// each passes every row of a table to read, as the records whose fields are listed.
func (x *rawxParser) each(name, fields string, read func(r []rawRecord)) {
	table := x.tables[name]
	delete(x.tables, name)
	if x.err != nil || len(table.Rows) == 0 {
		return
	}
	offset := table.Rows[0].offset
	x.line = x.lineAt(offset)
	columns := x.columnsOf(name, table)
	if x.err != nil {
		return
	}
	var layout [][]string
	for record := range strings.SplitSeq(fields, ";") {
		layout = append(layout, strings.Fields(record))
	}
	x.checkFields(name, columns, slices.Concat(layout...))
	for _, row := range table.Rows {
		x.line, offset = x.line+bytes.Count(x.data[offset:row.offset], []byte("\n")), row.offset
		x.checkRow(name, columns, row)
		if x.err != nil {
			return
		}
		records := make([]rawRecord, len(layout))
		for i, names := range layout {
			records[i] = rawRecord{scanner: &x.rawScanner, line: x.line, names: names, fields: make([]rawField, len(names))}
			for j, field := range names {
				if at, given := columns[field]; given {
					records[i].fields[j] = row.values[at]
				}
			}
		}
		read(records)
	}
}

// columnsOf finds each field's place in a row.
func (x *rawxParser) columnsOf(name string, table rawxTable) map[string]int {
	fields := table.Fields
	// PSS/E 35.5 heads a switch's three ratings with the one name.
	if n := len(fields); name == "subswd" && slices.Index(fields, "rsetnam") == n-1 && n > 0 && len(table.Rows[0].values) == n+2 {
		fields = append(fields[:n-1], "rate1", "rate2", "rate3")
	}
	columns := map[string]int{}
	for i, field := range fields {
		columns[strings.ToLower(field)] = i
		if len(columns) <= i {
			x.fail(x.line, fmt.Errorf("the table %s has the field %.40q twice", name, field))
		}
	}
	return columns
}

func (x *rawxParser) checkRow(name string, columns map[string]int, row rawxRow) {
	if len(row.values) != len(columns) {
		x.fail(x.line, fmt.Errorf("this row has %d values, but the table %s has %d fields", len(row.values), name, len(columns)))
		return
	}
	for _, field := range rawxUnread {
		if at, given := columns[field]; given && strings.Trim(row.values[at].text, " 0.") != "" {
			x.fail(x.line, fmt.Errorf("%s is set in the table %s, but is not read: state the reactance or the ratings in the row itself", field, name))
		}
	}
}

// one adapts a reader of single records to each.
func one(read func(rawRecord)) func([]rawRecord) { return func(r []rawRecord) { read(r[0]) } }

func (x *rawxParser) readHeading() {
	const version = 35
	x.each("caseid", "ic sbase rev", one(func(r rawRecord) {
		if rev := r.number(2, "REV", version); int(rev) != version {
			r.failf("this is PSS/E RAWX %g, but only RAWX %d can be read: save the case as that", rev, version)
		}
		x.setHeading(r, version)
	}))
}

func (x *rawxParser) readEquipment() {
	x.each("bus", "ibus name baskv ide area", one(x.addBus))
	x.each("load", "ibus loadid stat _ _ pl _ ip _ yp _ _ _ _ dgenp _ dgenm", one(x.addLoad))
	x.each("fixshunt", "ibus shntid stat gl", one(x.addShunt))
	x.each("generator", "ibus machid _ _ _ _ _ _ _ _ _ _ _ _ _ stat _ pt pb", one(x.addGen))
	x.each("acline", "ibus jbus ckt rpu xpu _ name"+rawxRatings("")+"gi _ gj _ stat", one(x.addLine))
	x.each("sysswd", "ibus jbus ckt xpu"+rawxRatings("")+"stat _ _ _ name", one(x.addSwitch))
	x.each("transformer", "ibus jbus kbus ckt cw cz _ _ _ _ name stat _ _ _ _ _ _ _ _ _ zcod; r1_2 x1_2 sbase1_2 r2_3 x2_3 sbase2_3 r3_1 x3_1 sbase3_1"+
		rawxWinding("1")+rawxWinding("2")+rawxWinding("3"), func(r []rawRecord) {
		x.transformers = append(x.transformers, rawTransformer{r[0], r[1], r[2 : 2+windingCount(r[0])]})
	})
	x.each("impcor", "itable tap refact imfact", one(func(r rawRecord) {
		point := correctionPoint{r.number(1, "T", 0), complex(r.number(2, "F", 0), r.number(3, "Im(F)", 0))}
		if point.factor != 0 {
			x.addCorrection(r, r.whole(0, "the table's number", required, 1, grid.MaxID), point)
		}
	}))
	x.each("twotermdc", "name mdc rdc setvl vschd _ rcomp; ipr; ipi", func(r []rawRecord) { x.addTwoTerminal(r[0], r[1], r[2]) })
	x.each("vscdc", "name mdc rdc"+rawxConverter("1")+rawxConverter("2"), func(r []rawRecord) { x.addVSC(r[0], r[1], r[2]) })
}

func (x *rawxParser) readUnmodelled() {
	x.each("ntermdc", "_ _ _ _ mdc", one(x.refuseMultiTerminal))
	x.each("facts", "_ _ jbus mode", one(x.refuseSeriesDevice))
	x.each("gne", "stat", one(func(r rawRecord) { x.refuseIf(r.inService(0), r, rawGNE) }))
	x.each("indmach", "_ _ stat", one(x.refuseInduction))
}

func (x *rawxParser) readSubstations() {
	substation := func(r []rawRecord) int { return r[0].whole(0, "IS", required, 1, grid.MaxID) }
	x.each("subnode", "isub; inode _ ibus stat", func(r []rawRecord) { x.addNode(substation(r), r[1]) })
	x.each("subswd", "isub; inode jnode swdid name _ stat _ xpu rate1 rate2 rate3", func(r []rawRecord) { x.addNodeSwitch(substation(r), r[1]) })
	x.each("subterm", "isub; ibus inode type jbus kbus eqid", func(r []rawRecord) { x.addTerminal(substation(r), r[1], 5) })
}
