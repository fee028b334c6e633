package drill

import (
	"encoding/hex"

	"tieline.dev/tieline/internal/document"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// describeFrame is a frame's line in the record: what names it and what signs
// it, without the numbers of the optimisation.
func describeFrame(s sighting) fields {
	line := describeMessage(decode(s.Frame))
	line["kind"], line["from"], line["to"], line["bytes"] = protocol.PeekName(s.Data), s.From, s.To, len(s.Data)
	line["start_us"], line["time_us"], line["fate"] = s.Sent.UnixMicro(), s.at.UnixMicro(), s.fate
	if s.Forged {
		line["forged"] = true
	}
	if s.Tampered {
		line["tampered"] = true
	}
	return line
}

func describeMessage(m protocol.Message) fields {
	switch m := m.(type) {
	case *protocol.Report:
		return fields{
			"roster": m.Roster, "interval": m.Interval, "region": m.Region, "round": m.Round,
			"answers": m.Answers, "digest": m.Digest(), "signature": m.Signature,
		}
	case *protocol.Update:
		return fields{"header": describeHeader(&m.Header), "based_on": m.BasedOn}
	case *protocol.Final:
		return fields{"header": describeHeader(&m.Header), "absent": append([]int{}, m.Head.Absent...)}
	case *protocol.Proposal:
		return fields{"header": describeHeader(&m.Header)}
	case *protocol.Round:
		return fields{"header": describeHeader(&m.Header)}
	case *protocol.Share:
		line := fields{"header": describeHeader(&m.Header), "sealed": m.Sealed, "declined": m.Declined}
		if m.Signed {
			line["share"] = hex.EncodeToString(m.Share[:])
		}
		return line
	case *protocol.Countersignature:
		return describeCountersignature(m)
	case *protocol.Certificate:
		return describeCertificate(m)
	case *protocol.Lock:
		return describeCertificate(&m.Certificate)
	case *protocol.Confirmation:
		return fields{"digest": m.Digest, "share": hex.EncodeToString(m.Share[:])}
	case *protocol.Outcome:
		return fields{"outcome": describeSettlement(m)}
	case *protocol.Notice:
		return fields{"outcome": describeSettlement(m.Latest)}
	case *protocol.Proof:
		_, interval, round := m.When()
		return fields{"party": m.Accused(), "offence": m.Offence.String(), "interval": interval, "round": round, "digest": m.Digest()}
	case *protocol.Fetch:
		return fields{"interval": m.From}
	case *protocol.Standing:
		return fields{"version": m.Version, "settled": m.Settled, "interval": m.Interval, "acted": m.Acted}
	case *protocol.View:
		return fields{"version": m.Version, "settled": m.Settled, "turn": m.Turn}
	case *protocol.Status:
		return fields{"version": m.Version, "settled": m.Settled, "turn": m.Turn, "held_back": m.HeldBack, "barred": append([]pool.Party{}, m.Barred...)}
	}
	return fields{}
}

type digestedHeader struct {
	document.Header
	Digest pool.Hash `json:"digest"`
}

func describeHeader(h *protocol.Header) digestedHeader {
	return digestedHeader{document.Header(*h), h.Digest()}
}

func describeCountersignature(s *protocol.Countersignature) fields {
	return fields{"digest": s.Header, "witness": s.Witness, "signature": s.Signature}
}

func describeCertificate(c *protocol.Certificate) fields {
	witnesses := []fields{}
	for i := range c.Witnesses {
		witnesses = append(witnesses, describeCountersignature(&c.Witnesses[i]))
	}
	line := fields{"header": describeHeader(&c.Header), "witnesses": witnesses}
	if c.Agents != nil {
		line["signer_count"] = c.Agents.Signers.Count()
		line["signers"], line["signature"] = hex.EncodeToString(c.Agents.Signers), hex.EncodeToString(c.Agents.Signature[:])
	}
	return line
}

func describeSettlement(o *protocol.Outcome) fields {
	first, last := o.Span()
	receipts := []document.Receipt{}
	for _, rc := range o.Receipts {
		receipts = append(receipts, document.Receipt(rc))
	}
	line := fields{"saved": o.Saved(), "first": first, "last": last, "digest": o.Digest(), "previous": o.Previous(), "receipts": receipts}
	if o.Saved() {
		line["seal"] = o.Seal
	}
	return line
}
