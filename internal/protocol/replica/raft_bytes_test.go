package replica

import (
	"bytes"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// To protobuf, two bytes are an empty entry (field 7) or an empty nested message (field 14), and
// take a hundred times as much memory. Such bytes must reach no parser, wherever in a frame they are.
func TestRaftMessageTakesMemoryInProportion(t *testing.T) {
	for name, field := range map[string]byte{"entries": 7, "responses": 14} {
		ballast := bytes.Repeat([]byte{field<<3 | 2, 0}, 4<<20)
		for i := range 4 {
			m := []message.Message{new(message.Learned), new(message.Records)}[i%2]
			frame := message.Encode(m)
			frame = append(frame[:[]int{1, len(frame)}[i/2]], ballast...) // in the fields' place, or after them
			b, began := ready(t), time.Now()
			taken := allocated(func() {
				if decoded, err := message.Decode(frame, pool.ReplicaRole, pool.ReplicaRole); err == nil {
					b.Receive(b.now, peer2, decoded)
					b.step()
				}
			})
			if taken > 10*float64(len(frame)) {
				t.Errorf("%s in a %s of %.1f MB take %.0f MB, and hold the loop for %v",
					name, message.Name(m), float64(len(frame))/megabyte, taken/megabyte, time.Since(began))
			}
		}
	}
}
