package attack

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// Carried is the final round that a Raft message brings a witness. For any other
// message, and for a Raft message with no such entry, it is the message itself.
func Carried(m protocol.Message) protocol.Message {
	if _, inner := openRaft(m); inner != nil {
		return inner
	}
	return m
}

func openRaft(m protocol.Message) (outer *raftpb.Message, inner protocol.Message) {
	raw, ok := m.(*protocol.Raft)
	if outer = new(raftpb.Message); !ok || proto.Unmarshal(raw.Data, outer) != nil || len(outer.Entries) != 1 {
		return nil, nil
	}
	inner, err := protocol.Decode(outer.Entries[0].Data, pool.ReplicaRole, pool.ReplicaRole)
	if err != nil {
		return nil, nil
	}
	return outer, inner
}

// ThroughRaft lets an attacker treat a final round like any other. It shows the
// attacker the entry of a Raft message as if that travelled by itself, and puts
// the first round or proposal that comes back for the same link into the log in
// its place.
func ThroughRaft(p Packet, intercept func(Packet) []Packet) []Packet {
	outer, inner := openRaft(p.Message)
	if inner == nil {
		return intercept(p)
	}
	packets := intercept(Packet{p.From, p.To, inner})
	for i, q := range packets {
		if q.From != p.From || q.To != p.To || issued(q) == nil {
			continue
		}
		if packets[i].Message = p.Message; q.Message != inner {
			outer.Entries[0].Data = protocol.Encode(q.Message)
			data, _ := proto.Marshal(outer) // it has just been unmarshalled
			packets[i].Message = &protocol.Raft{Data: data}
		}
		break
	}
	return packets
}
