package drill

import (
	"encoding/hex"

	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// describeFrame is a frame's line in the record: what names it and what signs
// it, without the numbers of the optimisation.
func describeFrame(s sighting) fields {
	line := describeMessage(decode(s.Frame))
	line["kind"], line["from"], line["to"], line["bytes"] = protocol.PeekName(s.Data), s.From, s.To, len(s.Data)
	line["start_us"], line["time_us"], line["fate"] = s.Sent.UnixMicro(), s.at.UnixMicro(), s.fate
	line["link_us"] = s.Linked.UnixMicro()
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
		line := fields{
			"roster": m.Roster, "interval": m.Interval, "region": m.Region, "round": m.Round,
			"answers": m.Answers, "digest": m.Digest(), "signature": m.Signature,
		}
		if m.Result != nil {
			line["nonce"] = hex.EncodeToString(m.Result.Nonce[:])
		}
		return line
	case *protocol.Update:
		return fields{"header": describeHeader(&m.Header), "based_on": m.BasedOn}
	case *protocol.Final:
		return fields{"header": describeHeader(&m.Header), "absent": append([]int{}, m.Head.Absent...), "closes": m.Head.Rounds}
	case *protocol.Proposal:
		line := fields{"header": describeHeader(&m.Header)}
		if m.Earlier != nil {
			line["earlier"] = describeMessage(m.Earlier)
		}
		return line
	case *protocol.Round:
		return fields{"header": describeHeader(&m.Header)}
	case *protocol.Share:
		line := fields{"header": describeHeader(&m.Header), "declined": m.Declined}
		if m.Signed {
			line["share"] = hex.EncodeToString(m.Share[:])
		}
		if m.Sealed {
			line["seal"] = hex.EncodeToString(m.Seal[:])
		}
		return line
	case *protocol.Inquiry:
		return fields{"final": m.Final, "region": m.Region}
	case *protocol.Exhibit:
		return fields{"final": m.Final, "region": m.Region, "interval": m.Interval}
	case *protocol.Countersignature:
		return describeCountersignature(m)
	case *protocol.Certificate:
		return describeCertificate(m)
	case *protocol.Lock:
		line := describeCertificate(&m.Certificate)
		line["outcome"] = describeSettlement(m.Outcome())
		return line
	case *protocol.Confirmation:
		return fields{"digest": m.Digest, "share": hex.EncodeToString(m.Share[:])}
	case *protocol.Outcome:
		return fields{"outcome": describeSettlement(m)}
	case *protocol.Notice:
		return fields{"outcome": describeSettlement(m.Latest)}
	case *protocol.Proof:
		_, interval, round := m.When()
		return fields{"party": m.Accused(), "offence": m.Offence.String(), "interval": interval, "round": round, "digest": m.Digest()}
	case *protocol.Records:
		if len(m.Outcomes) > 0 {
			first, _ := m.Outcomes[0].Span()
			return fields{"interval": first}
		}
	case *protocol.Fetch:
		return fields{"interval": m.Interval}
	case *protocol.Standing:
		return describePosition(m.Position, fields{"interval": m.Interval, "acted": m.Acted})
	case *protocol.View:
		return describePosition(m.Position, fields{})
	case *protocol.Status:
		return describePosition(m.Position, fields{"done": describeHandover(&m.Handover), "held_back": m.HeldBack, "barred": append([]pool.Party{}, m.Barred...)})
	case *protocol.Handover:
		return fields{"done": describeHandover(m)}
	}
	return fields{}
}

func describePosition(p protocol.Position, line fields) fields {
	line["version"], line["turn"], line["settled"], line["locked"] = p.Version, p.Turn, p.Settled, describeBallot(p.Locked)
	return line
}

func describeBallot(b protocol.Ballot) fields { return fields{"turn": b.Turn, "round": b.Round} }

func describeHandover(h *protocol.Handover) map[pool.Party]uint64 {
	done := map[pool.Party]uint64{}
	for _, d := range h.Done {
		done[pool.Replica(d.Replica)] = d.Turn
	}
	return done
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
	line["voters"], line["ballot"] = o.Voters, describeBallot(o.Ballot)
	if o.Saved() {
		line["seal"] = o.Seal
	}
	if a := o.Confirmed; a != nil {
		line["confirmed"] = fields{"signers": hex.EncodeToString(a.Signers), "signature": hex.EncodeToString(a.Signature[:])}
	}
	return line
}
