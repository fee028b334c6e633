package pooltest

import (
	"slices"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// File has an interval's record name a proof. It changes nothing that a fork shares.
func (p *Pool) File(interval uint64, proof *signed.Proof) {
	i := slices.Index(p.Records, p.Record(interval))
	record := *p.Records[i]
	record.Proofs = append(slices.Clone(record.Proofs), proof.Digest())
	p.Records = slices.Replace(slices.Clone(p.Records), i, i+1, &record)
	p.Incidents = append(slices.Clone(p.Incidents), evidence.NewIncident(proof))
}

// WriteLedger writes the records and their proofs into an empty folder, as a replica would. Each record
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
	var docket evidence.Store
	var out machine.Output
	for _, in := range p.Incidents {
		docket.File(p.Pool, in, &out)
	}
	must(0, must(disk.OpenStore(files)).Write(disk.Changes(out.Store)))
}
