package attack

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tieline.dev/tieline/internal/protocol"
)

// squat is what would take the lead from plain Raft, and keep it: a reply from a
// newer term, which unseats the leader, a call for votes, and a leader's
// heartbeat. It sends these beside a Status, for the present turn's term and for
// those of all turns up to the replica's own next.
func squat(heartbeat Packet, replicas int) []Packet {
	var messages []protocol.Message
	present := heartbeat.Message.(*protocol.Status).Turn + 1
	for term := present; term <= present+uint64(replicas); term++ {
		for _, kind := range []raftpb.MessageType{raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgHeartbeat} {
			m := &raftpb.Message{Type: kind.Enum(), From: new(uint64(heartbeat.From.ID)), To: new(uint64(heartbeat.To.ID)), Term: &term}
			if kind == raftpb.MsgVote {
				m.LogTerm, m.Index = &term, new(uint64(1))
			}
			data, _ := proto.Marshal(m) // any such message has an encoding
			messages = append(messages, &protocol.Raft{Data: data})
		}
	}
	return heartbeat.carrying(messages...)
}
