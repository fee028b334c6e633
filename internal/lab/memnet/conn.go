package memnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// bufferBytes is how much a writer may be ahead of its reader.
const bufferBytes = 1 << 20

// A pipe is one direction of a connection. net.Pipe has no buffer, so two ends that both write would wait for ever.
type pipe struct {
	sync.Mutex
	changed                    sync.Cond
	data                       bytes.Buffer // all that has been written and not read
	arrived                    int          // how much of it may be read
	readerClosed, writerClosed bool
	readBy, writeBy            time.Time
	writing                    bool // a write is under way, and another must not cut into it
}

func newPipe() *pipe {
	p := new(pipe)
	p.changed.L = p
	return p
}

// set makes a change, and wakes all who wait.
func (p *pipe) set(change func()) error {
	p.Lock()
	defer p.Unlock()
	change()
	p.changed.Broadcast()
	return nil
}

// wait returns after a change, or at the deadline. The caller holds the lock.
func (p *pipe) wait(deadline time.Time) {
	if !deadline.IsZero() {
		alarm := time.AfterFunc(time.Until(deadline), func() { _ = p.set(func() {}) })
		defer alarm.Stop()
	}
	p.changed.Wait()
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (p *pipe) read(b []byte) (int, error) {
	p.Lock()
	defer p.Unlock()
	for ; ; p.wait(p.readBy) {
		switch {
		case p.readerClosed:
			return 0, net.ErrClosed
		case passed(p.readBy):
			return 0, os.ErrDeadlineExceeded
		case p.arrived > 0 || len(b) == 0:
			n := copy(b, p.data.Next(min(len(b), p.arrived)))
			p.arrived -= n
			p.changed.Broadcast()
			return n, nil
		case p.writerClosed && p.data.Len() == 0:
			return 0, io.EOF
		}
	}
}

func (p *pipe) write(b []byte) (written int, err error) {
	p.Lock()
	defer p.Unlock()
	for p.writing {
		p.changed.Wait()
	}
	p.writing = true
	defer func() {
		p.writing = false
		p.changed.Broadcast()
	}()
	for ; ; p.wait(p.writeBy) {
		switch {
		case p.writerClosed:
			return written, net.ErrClosed
		case p.readerClosed:
			return written, syscall.EPIPE
		case passed(p.writeBy):
			return written, os.ErrDeadlineExceeded
		}
		fits := min(len(b)-written, bufferBytes-p.data.Len())
		p.data.Write(b[written : written+fits])
		written += fits
		if fits > 0 {
			time.AfterFunc(delay, func() { _ = p.set(func() { p.arrived += fits }) })
		}
		if written == len(b) {
			return written, nil
		}
	}
}

type conn struct {
	in, out       *pipe
	local, remote net.Addr
}

func (c *conn) Read(b []byte) (int, error)  { return c.in.read(b) }
func (c *conn) Write(b []byte) (int, error) { return c.out.write(b) }

func (c *conn) Close() error {
	return errors.Join(c.in.set(func() { c.in.readerClosed = true }), c.out.set(func() { c.out.writerClosed = true }))
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetReadDeadline(t time.Time) error  { return c.in.set(func() { c.in.readBy = t }) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.out.set(func() { c.out.writeBy = t }) }

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}
