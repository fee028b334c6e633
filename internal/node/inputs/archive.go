package inputs

// An Archive finds the inputs of intervals long past in the vault's history.
type Archive struct{}

func (a *Archive) whole(uint64) (contents, error) { return contents{}, ErrGone }
