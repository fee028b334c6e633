package pooltest

import (
	"tieline.dev/tieline/internal/disk"
	"tieline.dev/tieline/internal/ledger"
	"tieline.dev/tieline/internal/wire"
)

// WriteLedger writes the records into an empty folder, as a replica would. Each
// takes as many intervals as its outcome spans, whichever those are.
func (p *Pool) WriteLedger(dir string) {
	files := must(disk.Open(dir))
	defer files.Close()
	var records []ledger.Record
	next := uint64(1)
	for _, r := range p.Records {
		first, last := r.Outcome.Span()
		records = append(records, ledger.Record{First: next, Last: next + last - first, Data: wire.Encode(r)})
		next += last - first + 1
	}
	must(0, must(ledger.Open(files)).Append(records...))
}
