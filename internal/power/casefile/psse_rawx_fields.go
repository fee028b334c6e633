package casefile

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// rawxOtherFields has the format's fields that are not read, for each table that is. Numbers at their ends are left off.
// Any table may have a name too.
var rawxOtherFields = map[string]string{
	"caseid":      "xfrrat nxfrat basfrq title",
	"bus":         "zone owner vm va nvhi nvlo evhi evlo",
	"load":        "area zone ql iq yq owner scale intrpt dgenq loadtype",
	"fixshunt":    "bl",
	"generator":   "pg qg qt qb vs ireg nreg mbase zr zx rt xt gtap rmpct baslod o f wmod wpf droopname",
	"acline":      "bpu bi bj met len o f",
	"sysswd":      "nstat met stype",
	"transformer": "cm mag nmet o f vecgrp vmstar anstar cont node rma rmi vma vmi ntp cr cx cnxa",
	"twotermdc": `vcmod delti met dcvmin cccitmx cccacc
		nbr anmxr anmnr rcr xcr ebasr trr tapr tmxr tmnr stpr icr ndr ifr itr idr xcapr
		nbi anmxi anmni rci xci ebasi tri tapi tmxi tmni stpi ici ndi ifi iti idi xcapi`,
	"vscdc":   "o f mode acset smax imax pwf maxq minq vsreg nreg rmpct",
	"ntermdc": "nconv ndcbs ndcln vconv vcmod vconvn",
	"facts":   "ibus pdes qdes vset shmx trmx vtmn vtmx vsmx imx linx rmpct owner set vsref fcreg nreg mname",
	"gne":     "model nterm bus nreal nintg nchar owner nmet real intg char",
	"indmach": `ibus imid scode dcode area zone owner tcode bcode mbase ratekv pcode pset
		hconst aconst bconst dconst econst ra xa xm r x e se ia xamult`,
	"subnode": "vm va",
	"subswd":  "type nstat",
}

// checkFields refuses a table that has an unknown field and lacks one that is read. The first may be meant
// for the second, which would take its default in silence.
func (x *rawxParser) checkFields(table string, columns map[string]int, read []string) {
	lacking := slices.DeleteFunc(slices.Clone(read), func(field string) bool {
		_, given := columns[field]
		return given || field == "_"
	})
	if len(lacking) == 0 {
		return
	}
	others := slices.Concat(strings.Fields(rawxOtherFields[table]), rawxUnread, []string{"name"})
	for _, field := range slices.Sorted(maps.Keys(columns)) {
		if !slices.Contains(read, field) && !slices.Contains(others, strings.TrimRight(field, "0123456789")) {
			x.fail(x.line, fmt.Errorf("the table %s has the unknown field %.40q, which would not be read: "+
				"remove it, or give it the name of one that the table lacks (%s)", table, field, strings.Join(lacking, ", ")))
		}
	}
}
