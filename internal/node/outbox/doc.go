// Package outbox decides what one link sends next, and what it need not send at
// all. It has no socket, clock or goroutine, so the simulator runs the same code
// as a real link.
//
// The state machines send a message again whenever a peer says that it lacks
// it. On a slow link that would queue copy after copy. An outbox makes it free:
//
//   - A frame is dropped if an identical one is still queued or unacknowledged.
//   - A frame replaces a queued one of the same topic, and may withdraw another topic's.
//   - The frames of an interval are dropped when that interval is committed.
//   - A frame that will be asked for again is dropped if too many bytes of such frames wait.
//   - Frames leave in chunks, the most urgent lane first, so a heartbeat waits
//     for one chunk of a large frame and not for all of it.
//
// Within a lane, a frame never overtakes one that was pushed before it.
//
// The link must deliver chunks in order, and the peer must say how much it has
// received ahead of anything else that it sends. Then a peer that did get a frame
// and still asks for it is always answered, since its acknowledgement came first.
package outbox
