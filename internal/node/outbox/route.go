package outbox

// A Lane is a queue. A chunk is taken from it only if the lanes before it are empty.
type Lane uint8

const (
	Urgent     Lane = iota // small, and waited for: heartbeats, shares, certificates
	Bulk                   // the content of rounds
	Background             // history
	Evidence               // proofs, whose size an offender chose

	Lanes = 4
)

// A Route says how a frame may be treated.
type Route struct {
	Lane Lane
	// Topic, unless it is 0, says that this frame makes useless any earlier one
	// whose route is the same, but for its series.
	Topic uint8
	// Withdraws, unless it is 0, is another topic whose frames the peer no longer wants.
	// They are dropped even if they have begun.
	Withdraws uint8
	// Interval, unless it is 0, says that the frame is useless once that is committed.
	Interval uint64
	// Repeat says to send the frame even if an identical one is on its way.
	Repeat bool
	// Spare says that the frame will be asked for again, and so may be dropped to keep within SpareBytes.
	Spare bool
	// Run, unless it is 0, names the second run whose frame it is: see Route.Second.
	Run uint64
	// Series, unless it is zero, says that the frame may be packed.
	Series Series
}

// topic is what two routes must share for one's frame to replace the other's.
func (r Route) topic() Route {
	r.Series = Series{}
	return r
}

// A Series is one region's frames of one kind. A link may pack a frame against the last of each of that author's series, and
// against nothing else. So only a frame whose every figure is one region's may have a series. If two parties' bytes were
// packed together, the length would tell an eavesdropper whether one had guessed the other's figures.
type Series struct {
	Author uint64
	Kind   uint8 // below Kinds
}

// The kinds of series. A frame is most like the last of its own kind, which may be a whole interval old.
const (
	kindOpening uint8 = 1 + iota
	kindAnswer
	kindResult
	kindEquivalent
	kindLines

	Kinds = 6
)

// A Fate is something that happens to a frame. Each is a Duplicate or Queued,
// and one that is Queued later meets exactly one of the others.
type Fate uint8

const (
	Duplicate Fate = iota
	Queued
	Sent      // its last chunk was taken
	Replaced  // by a newer frame of its topic, one that withdraws it, or a more urgent spare frame
	Committed // its interval was
	Lost      // the link ended

	Fates = 6
)

func (f Fate) String() string {
	return [Fates]string{"duplicate", "queued", "sent", "replaced", "committed", "lost"}[f]
}

// A Chunk is Frame[From:To]. One that starts a frame cancels any unfinished
// frame of its lane.
type Chunk struct {
	Lane     Lane
	Frame    []byte
	From, To int
	Series   Series // as in its route
}

// Last reports whether the chunk completes its frame.
func (c Chunk) Last() bool { return c.To == len(c.Frame) }

// Bytes is what the chunk costs the link, and adds to the count that the peer acknowledges.
func (c Chunk) Bytes() int { return HeaderBytes + c.To - c.From }

const (
	// HeaderBytes is what a link adds to each chunk.
	HeaderBytes = 5
	// WindowBytes is how much may be unacknowledged before only urgent frames go,
	// and they stop at twice that. It is as much as Linux lets TCP have in flight
	// by default, so it does not slow a fast, long link.
	WindowBytes = 4 << 20
	// SpareBytes bounds the spare frames of all lanes together. It has room for the two batches of
	// history that an honest peer can be owed, and as much as another of reports.
	SpareBytes = 12 << 20
	// AskBytes is how much is sent before an acknowledgement is asked for. A
	// round of an ordinary region is far less, and so costs no extra message.
	AskBytes = 64 << 10

	// queueOverheadBytes is what a queued frame costs, even if it is empty.
	queueOverheadBytes = 128
)
