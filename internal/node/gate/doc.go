// Package gate bounds what callers can cost a port, so that the descriptors,
// memory and processor time that the pool needs stay out of their reach.
//
// A plain cap would let a stranger lock everyone else out just by filling it.
// So nothing here refuses a newcomer. A [Room] that is full throws out whoever
// holds most of it, and [Turns] and a [Budget] serve each caller in rotation.
// A [Port] puts those in front of an HTTP handler, and an [Uplink] shares out
// the bytes that a party sends.
package gate
