package contingency

// Copy returns an atlas that begins with what a has. Nothing that is put in either takes anything out of the other.
func (a *Atlas) Copy() *Atlas {
	a.mu.Lock()
	defer a.mu.Unlock()
	return &Atlas{skeleton: a.skeleton, err: a.err, patches: a.patches}
}
